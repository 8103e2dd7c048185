tidemark_add_layers(protocol types replication restart commit coherence placement sync recovery engine)
