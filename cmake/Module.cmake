# Builds federate types into `name`.so, for a node to load. Users' projects get this function too.
function(tagwarden_module name)
  add_library(${name} MODULE ${ARGN})
  set_target_properties(${name} PROPERTIES PREFIX "" CXX_VISIBILITY_PRESET hidden)
  target_link_libraries(${name} PRIVATE Tagwarden::sdk)
endfunction()
