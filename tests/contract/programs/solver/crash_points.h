// The points at which the driver injects faults.
#ifndef TIDEMARK_TESTS_CONTRACT_CRASH_POINTS_H
#define TIDEMARK_TESTS_CONTRACT_CRASH_POINTS_H

#ifdef __cplusplus
extern "C" {
#endif

// Records that this process has reached `point`, and waits there if the driver has armed it. The
// input log does not see these system calls, so they change no decision of Tidemark.
void reach_crash_point(const char* point);
// The same for the point `name`, followed by `step` in decimal.
void reach_step_point(const char* name, int step);

#ifdef __cplusplus
}
#endif

#endif
