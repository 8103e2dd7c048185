# Reading: TreadMarks and home-based lazy release consistency

The question was which parts of the published protocols still fit when every release must survive
the loss of a machine. The full papers were not available. The sources below are abstracts and
course notes, and this entry claims no more than they say. Home-based LRC is due to Zhou, Iftode and
Li (OSDI 1996); that paper is known here only through the comparisons in [4] and [5].

## What Tidemark takes, and where it departs

| Idea | In the sources | In Tidemark |
|---|---|---|
| Lazy release consistency | Modifications cross the network only when an acquirer needs them. That saves messages and bytes, most of all with false sharing and many locks [1]. | Visibility is lazy (P2), but data movement is eager: P1 forces every diff off the machine at its release. What stays lazy is the invalidation of third nodes. |
| Intervals and vector timestamps | They make visibility transitive: a third processor must see what the second had seen, although it never synchronized with the first [2]. | The same rule, with two changes. Timestamps count per node, because a node's workers share one cache, and they restart at each barrier, so they are sparse. An interval ends only at a commit, which makes it the unit of atomicity too (I2). |
| Write notices | An acquirer learns which pages changed and invalidates them. A hybrid that also sends some updates was best overall, and gains with bandwidth [3]. | A hybrid. A grant carries notices and the few pages of the last critical section; a barrier pushes the pages that a worker keeps reading. Pages that no other node caches get no notice. |
| Twins and diffs | Several writers may modify one page at once [3]. TreadMarks postpones making a diff, so that it makes fewer [6], and [4] names this as one reason why it keeps up with the home-based protocol. | Diffs cannot be lazy, so their cost is moved instead: they are staged while the worker computes, and a page at its writer's home serves as its own twin. |
| Ordering of diffs | A reader that hears of two writes to one variable orders them by their timestamps [2]. | Readers never order diffs. The home applies them in seal order, and recovery uses a Lamport stamp (I3). |
| Homes | [5] finds that a home-based system scales better, and blames the homeless protocol's hot spots and garbage collection. [4] finds the two close on 32 processors, with the differences caused by how evenly they spread communication. | Homes, because a diff has to leave its writer anyway. After [4], their placement matters more than the message count, so homes follow their writers and lock managers are hashed over the nodes. |
| Collection of diffs | A separate, costly activity in TreadMarks [5]. | A diff is dropped when every replica of its home has applied it. Notices end at a barrier, or at a fixed bound that costs a cache revalidation (I6). |
| Failures | Not treated in any of these. | Replicated shards, seals, epochs and replay are Tidemark's own, so nothing above vouches for them. See [simulator.md](simulator.md). |

The three-processor examples in [2] became tests: `P2.WritesAreVisibleThroughAChainOfLocks`, and the
objects that the simulator's programs pass through chains of different locks.

## Sources

1. Keleher, Cox and Zwaenepoel, *Lazy Release Consistency for Software Distributed Shared Memory*.
   Abstract: <https://sciweavers.org/node/178979>.
2. MIT 6.824 (2002), lecture notes on TreadMarks, first part:
   <https://pdos.csail.mit.edu/archive/6.824-2002/lecnotes/treadmarks.txt>.
3. Keleher, Cox, Dwarkadas and Zwaenepoel, *An Evaluation of Software Release-Consistent Protocols*,
   1995, doi:10.1006/jpdc.1995.1113. Abstract.
4. Cox, de Lara, Hu and Zwaenepoel, *A Performance Comparison of Homeless and Home-based Lazy Release
   Consistency Protocols in Software Shared Memory*, HPCA 1999. Abstract:
   <http://sysweb.cs.toronto.edu/publications/67>.
5. Yu, Huang, Cranefield and Purvis, *Homeless and Home-based Lazy Release Consistency Protocols on
   Distributed Shared Memory*. Abstract: <https://bida.uclv.edu.cu/handle/123456789/6882>.
6. A short summary of the TreadMarks paper: <https://blog.jungwon.kim/?p=367>.
