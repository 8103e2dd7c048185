# The figures of the manual, and 1,000 nodes with one lock

## Questions

One machine holds neither 48 GB with its copies nor 1,000 nodes with their own cores, so only real machines can answer:

1. With 1,000 nodes on 250 machines, does the job with one global lock finish, now that nodes back off from the store, and how long is a step after the first twelve?
2. What are the manual's figures at 48 GB on 64 machines, and at 192 GB on 256, with the code that it describes?
