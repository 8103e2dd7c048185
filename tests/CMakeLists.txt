find_package(GTest REQUIRED)
include(GoogleTest)

foreach(directory support common diff protocol simulator transport membership etcd worker node cli
                  diagnosis system flood faults api bindings snapshot interpose user_failures shadow
                  fuzz memory restart_image)
  add_subdirectory(${directory})
endforeach()
