# Sourced after common.sh. The fault replaces the directory `case`, and kills the node of rank 1.
source "$support_directory/scenarios.sh"
compile_program cc -w -O1 -D_GNU_SOURCE "$source_directory/../replaced_working_directory/program.c" -o program

inject_fault() {
  mv "$data_directory/case" "$data_directory/case.old"
  mkdir "$data_directory/case"
  (cd "$1" && kill_node 1)
  sleep 0.5
}
