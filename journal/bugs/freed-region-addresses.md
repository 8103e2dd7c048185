# Freed regions never returned their addresses

Finding: `freed_regions_exhaust_addresses`. Found by the developers, models, who had documented it as a limit.

- **Symptom.** A program that mapped and freed temporary regions got `TDM_ERROR_OUT_OF_MEMORY` after 1 TiB in all, with no region in use.
- **Cause.** `RegionDirectory::create_region` always placed a region at `HomeMap::get_end_block()`, which only grows.
- **Fix.** [Barriers reclaim freed addresses](../decisions/regions.md#reusing-addresses). An earlier guess, that every diff would need a generation, was wrong.
- **Tests.** The script; `reused_addresses_are_zero`, with a crash and a resume; and `Simulator.ReusedAddressesKeepAllPromises`.
