"""Chooses the size of a job and the options of its workload from the tags and the seed."""


def choose_settings(profile, seed, generator, overrides):
    tags = set(profile.split("+"))
    choose = generator.choice
    nodes = (
        choose([7, 8])
        if "wide" in tags
        else choose([4, 5]) if "three" in tags else choose([3, 3, 4])
    )
    settings = dict(
        nodes=nodes,
        workers=choose(
            [nodes, nodes + 1] if "wide" in tags else [nodes, nodes + 1, 2 * nodes, 2 * nodes]
        ),
        duration=20,
        max_fault_count=1 << 30,
        memory_mib=0,
        spares=choose([0, 0, 1]),
        replicas=3 if "three" in tags else 2,
        restart="phases" if tags & {"phases", "plain"} else "auto",
    )
    options = dict(
        seed=seed,
        seconds=900,
        operations=choose([1, 3, 12, 30]),
        locks=choose([6, 40, 40, 300]),
        hot_percent=choose([20, 60, 90]),
        layout=choose([-1, -1, -1, 0, 1, 2]),
        layout_period=choose([1, 5, 9, 30]),
        threads=choose([1, 1, 3]),
        sparse=choose([0, 0, 1, 4]),
        arena_kib=choose([64, 256]),
        output=choose([0, 1]),
        publications=choose([0, 1, 2]),
        halo=choose([0, 1]),
        regions=choose([0, 1]),
        racy=choose([0, 1, 1]),
        reductions=choose([0, 1, 1]),
        span=choose([0, 1]),
    )
    options["grid_rows"], options["grid_row_bytes"] = choose(
        [(0, 0), (24, 800), (96, 6000), (200, 8192), (64, 40000)]
    )
    if "bulk" in tags:
        options["grid_rows"], options["grid_row_bytes"] = choose(
            [(600, 8192), (300, 40000), (2000, 4000)]
        )
        options["large_cells"], options["large_stride"] = choose(
            [(0, 0), (300, 4099), (600, 4096), (150, 70000)]
        )
        options["operations"] = choose([1, 3, 6])
    if "ranges" in tags:
        options.update(
            large_cells=300 * settings["workers"],
            large_stride=262144 + 4096,
            operations=2,
            grid_rows=24,
            grid_row_bytes=800,
        )
    if "cold" in tags:
        options.update(locks=9000, hot_percent=10, operations=choose([100, 600]))
    if "replay" in tags:
        options.update(
            threads=1,
            layout=choose([0, 0, -1]),
            grid_rows=choose([300, 900]),
            grid_row_bytes=8192,
            halo=choose([0, 1, 1]),
        )
    if tags & {"strips", "exclusive"}:
        # Each rank writes more than 4 MiB per step, so that its node defers the copies.
        options.update(
            threads=1,
            layout=0,
            layout_period=choose([30, 1000]),
            grid_rows=600 * settings["workers"],
            grid_row_bytes=choose([8192, 8200]),
            sparse=0,
            halo=choose([0, 1, 1]),
            operations=choose([1, 3]),
        )
    if "predict" in tags:
        options.update(
            seed=seed * 4 + 1,
            layout=choose([0, 0, -1]),
            layout_period=30,
            grid_rows=choose([512, 1024]),
            grid_row_bytes=8192,
            sparse=choose([0, 0, 4]),
        )
    if "memory" in tags:
        options["grid_rows"], options["grid_row_bytes"] = choose([(1500, 8192), (300, 40000)])
        options.update(halo=0, operations=3, layout=choose([0, 0, -1]))
        settings.update(memory_mib=choose([120, 140]), workers=nodes)
    if "regions" in tags:
        options.update(regions=1, region_stripe=600000, operations=choose([0, 1]), conditions=0)
    if "columns" in tags:
        options.update(
            layout=choose([1, 2]),
            grid_rows=choose([2000, 3000]),
            grid_row_bytes=choose([4096, 6000]),
            sparse=0,
            seed=seed * 16,
            operations=2,
        )
    if "notices" in tags:
        options.update(
            large_cells=3000,
            large_stride=16400,
            large_cell_bytes=9,
            hot_percent=100,
            operations=600,
            steps=1,
            grid_rows=0,
            heap=0,
        )
        settings.update(nodes=3, workers=3)
    if "unavailable" in tags:
        settings.update(nodes=2, spares=0, expects_unavailable=True)
    if "tiny" in tags:
        settings["nodes"], settings["workers"] = choose([(3, 1), (3, 2), (4, 2), (3, 12)])
    options.update(
        restartable=int(bool(tags & {"phases", "restartable"})), plain=int("plain" in tags)
    )
    options.update({"async": int("async" in tags), "other_thread": int("threads" in tags)})
    for key, value in (argument.split("=") for argument in overrides):
        (settings if key in settings else options)[key] = int(value)
    return dict(settings, options=options, faults=[], profile=profile, seed=seed)
