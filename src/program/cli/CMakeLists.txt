tagwarden_library(cli USES
  CLI11::CLI11
  tw_apply
  tw_audit
  tw_backup
  tw_base
  tw_black_box
  tw_c_header
  tw_change
  tw_client
  tw_directory
  tw_doctor
  tw_health
  tw_launch
  tw_config
  tw_mcap
  tw_module
  tw_mqtt
  tw_operate
  tw_replay
  tw_report
  tw_simulate
)

add_executable(tagwarden main.cpp)
add_executable(Tagwarden::tagwarden ALIAS tagwarden)
target_link_libraries(tagwarden PRIVATE tw_cli)
target_link_options(tw_cli INTERFACE LINKER:--wrap=socket,--wrap=accept)  # See descriptors.cpp.
