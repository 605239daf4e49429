tagwarden_library(plan USES tw_model nlohmann_json::nlohmann_json ${METIS_LIBRARY})
# Boost.Graph declares a `get` that hides the one which Boost's disjoint sets need.
set_source_files_properties(digraph.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
