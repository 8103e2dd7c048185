# Replication by replay
