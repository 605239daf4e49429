tagwarden_library(fuzz USES tw_directory tw_mqtt tw_net tw_sim)

if(TAGWARDEN_FUZZ)
  add_executable(fuzz main.cpp)
  target_link_libraries(fuzz PRIVATE tw_fuzz)
  target_link_options(fuzz PRIVATE -fsanitize=fuzzer)
endif()
