tagwarden_library(simulation USES tw_sim tw_random_federation tw_plan tw_client tw_apply)

add_executable(tagwarden-sim main.cpp)
target_link_libraries(tagwarden-sim PRIVATE tw_simulation CLI11::CLI11)

# The simulator starts no thread.
if(TAGWARDEN_SANITIZE STREQUAL "thread")
  set_target_properties(tw_simulation tagwarden-sim PROPERTIES EXCLUDE_FROM_ALL ON)
  return()
endif()

# About a minute on any machine.
cmake_host_system_information(RESULT cores QUERY NUMBER_OF_LOGICAL_CORES)
if(cores GREATER 12)
  set(cores 12)
endif()
if(TAGWARDEN_SANITIZE)
  math(EXPR seeds "${cores} * 20")
  # A seed takes over ten times as long here. The ordinary build bounds their cost, in simulation.cramped_cost.
  set(patiently --cpu-seconds 1200)
else()
  math(EXPR seeds "${cores} * 250")
endif()
add_test(NAME simulation.seeds COMMAND tagwarden-sim --seeds 1..${seeds} --jobs ${cores})
math(EXPR last_cramped "1000000 + ${seeds} / 5")
add_test(NAME simulation.cramped COMMAND tagwarden-sim --seeds 1000000..${last_cramped} --jobs ${cores} ${patiently})
math(EXPR last_allowance "4500000 + ${seeds} / 10")
add_test(NAME simulation.allowances COMMAND tagwarden-sim --seeds 4500000..${last_allowance} --jobs ${cores} ${patiently})
math(EXPR last_lost "1000000000 + ${seeds} / 20")
add_test(NAME simulation.lost_nodes COMMAND tagwarden-sim --seeds 1000000000..${last_lost} --jobs ${cores})
math(EXPR last_edited "2000000000 + ${seeds} / 20")
add_test(NAME simulation.node_edits COMMAND tagwarden-sim --seeds 2000000000..${last_edited} --jobs ${cores})
math(EXPR last_fleet "5000000 + ${seeds} / 3")
add_test(NAME simulation.fleet COMMAND tagwarden-sim --seeds 5000000..${last_fleet} --jobs ${cores})
math(EXPR last_of_five "500000000 + ${seeds} / 6")
add_test(NAME simulation.five_copies COMMAND tagwarden-sim --seeds 500000000..${last_of_five} --jobs ${cores} ${patiently})
math(EXPR last_lost_of_five "1500000000 + ${seeds} / 40")
add_test(NAME simulation.five_lose_nodes COMMAND tagwarden-sim --seeds 1500000000..${last_lost_of_five} --jobs ${cores})
math(EXPR last_edited_of_five "2500000000 + ${seeds} / 40")
add_test(NAME simulation.five_change_nodes COMMAND tagwarden-sim --seeds 2500000000..${last_edited_of_five} --jobs ${cores})
set_tests_properties(simulation.seeds simulation.cramped simulation.allowances simulation.fleet simulation.lost_nodes
                     simulation.node_edits simulation.five_copies simulation.five_lose_nodes simulation.five_change_nodes
                     PROPERTIES PROCESSORS ${cores} TIMEOUT 1800)
# Its disks give a busy log in small pieces, and a copy must move all the same.
add_test(NAME simulation.move_of_busy_log COMMAND tagwarden-sim --seeds 2007700050 --jobs 1)
# A reader that is owed little pins idle entries, and must be cut for those too.
add_test(NAME simulation.idle_entries_are_cut COMMAND tagwarden-sim --seeds 4500014 --jobs 1)
# A new leader inherits a hold, and has room by its first commit.
add_test(NAME simulation.inherited_hold_ends COMMAND tagwarden-sim --seeds 1000591 --jobs 1)
set_tests_properties(simulation.move_of_busy_log PROPERTIES TIMEOUT 1800)

# Recovery then contradicts what was let out, and each witness must notice.
if(NOT TAGWARDEN_SANITIZE)
  add_test(NAME simulation.contradictions
           COMMAND tagwarden-sim --seeds 1..5000 --jobs ${cores} --cpu-seconds 1 --lying-disks --expect release "P2 clients"
                   "P5 wire" "P5 frontiers" "P5 sinks" "P5 subscribers")
  add_test(NAME simulation.tampered_applies
           COMMAND tagwarden-sim --seeds 1..5000 --jobs ${cores} --cpu-seconds 2 --tampered-applies --expect billing trials
                   holders "P3 true time")
  set_tests_properties(simulation.contradictions simulation.tampered_applies PROPERTIES PROCESSORS ${cores} TIMEOUT 1800)
endif()

if(NOT TAGWARDEN_SANITIZE)
  add_test(NAME simulation.cramped_cost COMMAND tagwarden-sim --seeds 1000000..1000048 --jobs 2 --cpu-seconds 60)
  set_tests_properties(simulation.cramped_cost PROPERTIES PROCESSORS 2 TIMEOUT 1800)
endif()
