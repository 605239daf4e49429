tagwarden_library(node USES
  spdlog::spdlog tw_black_box tw_change tw_client tw_config tw_containment tw_directory tw_folder tw_gather tw_net tw_report
  tw_shard tw_web ${SYSTEMD_LIBRARY} ${XXHASH_LIBRARY}
)
