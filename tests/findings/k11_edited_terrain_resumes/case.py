"""tidemark-flood resumes after a levee of two columns was added to its terrain. In the control,
the levee covers a sampled column.
"""
import re
import shutil
import subprocess

from harness import (
    IS_CONTROL,
    Job,
    WORK_DIRECTORY,
    exit_with_verdict,
    require_condition,
    write_text,
)

require_condition(shutil.which("tidemark-flood"), "tidemark-flood is not in PATH")
SIDE_LENGTH = 256


def write_terrain(path, levee_columns):
    row = " ".join(
        "20" if column in levee_columns else f"{(column - 120) * 0.02:.2f}"
        for column in range(SIDE_LENGTH)
    )
    write_text(
        path,
        f"ncols {SIDE_LENGTH}\nnrows {SIDE_LENGTH}\nxllcorner 500000\nyllcorner 3000000\ncellsize"
        " 50\n"
        + (row + "\n") * SIDE_LENGTH,
    )


def build_command(path):
    return ["tidemark-flood", path, "--hours", 2, "--wind-speed", 0]


def get_flood_summary(lines):
    return [line for line in lines if re.search("flooded|checksum", line, re.I)]


terrain_path, snapshot_directory = WORK_DIRECTORY + "/coast.asc", WORK_DIRECTORY + "/snapshots"
write_terrain(terrain_path, ())
first_job = Job("first")
first_job.start_launcher(
    ["--nodes", 2, "--snapshot-directory", snapshot_directory, "--snapshot-interval", 0.2],
    build_command(terrain_path),
)
first_job.wait_for_line("wrote the snapshot")
first_job.stop_job()
write_terrain(terrain_path, (132, 133) if IS_CONTROL else (133, 134))
resumed_job = Job("resumed")
resumed_job.start_launcher(
    ["--nodes", 2, "--resume", snapshot_directory], build_command(terrain_path)
)
status = resumed_job.wait_for_exit(110)
resumed_job.print_messages(3)
require_condition(status is not None, "the resumed job did not end")
if status != 0:
    exit_with_verdict(
        0 if resumed_job.find_line("terrain") else 2, f"the resume was refused with status {status}"
    )
serial_output = subprocess.run(
    [*map(str, build_command(terrain_path)), "--serial"], capture_output=True, text=True
).stdout
print("resumed with the levee:", get_flood_summary(resumed_job.lines))
print("serial with the levee: ", get_flood_summary(serial_output.splitlines()))
exit_with_verdict(1, "the resume accepted the edited terrain and exited with 0")
