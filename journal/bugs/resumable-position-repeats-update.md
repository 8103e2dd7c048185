# A resumable program with a position repeated an update

Finding: `resumable_position_repeats_update`. The tester of the clients, a model, suspected it from reading.

**Symptoms.** A loop that advanced its position after the step's barrier counted 601 instead of 600 after a stop and a resume, with status 0.

**Cause.** Only restartable ranks checked that a position describes their commits.

**Fix.** A resumable rank starts again only at a barrier, so only barriers are checked. One that commits undescribed writes is refused at the next change of the position, normally in the second step.
The checks of restartable ranks would also have refused locks outside phases, and barriers before and after the loop. Failing only at the resume would have cost the user a snapshot.

**Remaining.** A resume repeats the code before the loop, and that after it up to the snapshot's barrier. A loop whose repeated writes are harmless is refused too.

**Cost.** Such a rank now protects its written pages at the end of a phase or step, as a restartable one does. That was not timed.

**Tests.** The finding, and `PositionTracker.AcceptsExactlyTheStepsThatResumeFromEveryBarrier`, which resumes 50,468 forms of step on a model.
