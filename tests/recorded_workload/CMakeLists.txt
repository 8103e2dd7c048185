add_executable(recorded_workload workload.cpp)
target_link_libraries(recorded_workload PRIVATE tidemark)
target_compile_options(recorded_workload PRIVATE -ffp-contract=off)
# The system calls that write the record must bypass the input log, also with --replication replay.
target_link_options(recorded_workload PRIVATE -no-pie)

add_executable(limits_workload limits.c)
target_link_libraries(limits_workload PRIVATE tidemark)

if(TIDEMARK_HAS_RESTART)
  tidemark_add_python_tests(recorded_workload recorded)
endif()
