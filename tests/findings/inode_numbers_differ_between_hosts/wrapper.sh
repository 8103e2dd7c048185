# Gives the rank the mount of its node's host.
until node=$(cd run && grep -lsx $PPID node-*.pid | tr -dc 0-9) && [ -n "$node" ]; do sleep 0.01; done
exec unshare --mount sh -c "mount --bind mount-$node shared && exec ./solver shared/rain.txt r"
