tidemark_add_layers(protocol types replication commit coherence placement sync recovery engine)
