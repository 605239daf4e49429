tagwarden_library(order USES tw_history)
