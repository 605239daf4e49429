tagwarden_library(config USES tw_model tw_module tw_plan tomlplusplus::tomlplusplus ${CSV_LIBRARY})
