tagwarden_library(plan USES tw_model ${METIS_LIBRARY})
