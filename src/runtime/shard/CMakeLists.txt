tagwarden_library(shard USES tw_link tw_module tw_old_formats tw_protocol tw_replication TESTS_USE tw_storage_sim)

# The files of each job are compiled together.
set_target_properties(tw_shard PROPERTIES UNITY_BUILD_MODE GROUP)
get_target_property(sources tw_shard SOURCES)
foreach(source IN LISTS sources)
  cmake_path(GET source PARENT_PATH job)
  set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${job})
endforeach()
