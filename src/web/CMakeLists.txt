tagwarden_library(web USES Boost::url tw_client tw_metrics tw_report)
