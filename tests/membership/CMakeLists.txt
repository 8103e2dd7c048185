tidemark_add_tests(membership tidemark_membership tidemark_test_harness
                   LONG_TESTS RandomFaults.* Planner.Random*)
