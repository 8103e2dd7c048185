tidemark_add_tests(membership tidemark_membership LONG_TESTS RandomFaults.* Planner.Random*)
