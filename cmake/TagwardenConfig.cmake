# Defines Tagwarden::sdk, Tagwarden::client, Tagwarden::c, Tagwarden::tagwarden and tagwarden_module().
include(CMakeFindDependencyMacro)
find_dependency(Boost 1.81 CONFIG)
find_dependency(Threads)

include(${CMAKE_CURRENT_LIST_DIR}/TagwardenTargets.cmake)
include(${CMAKE_CURRENT_LIST_DIR}/Module.cmake)
