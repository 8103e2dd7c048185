tidemark_add_layers(protocol types replication restart commit coherence placement replay sync recovery engine)
