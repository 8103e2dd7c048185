tidemark_add_tests(protocol tidemark_scaling_simulator
                   LONG_TESTS P4.* I5.* Simulator.Reaches* PreparedDiffs.* *AutomaticRestart.*)
