tagwarden_library(base USES Tagwarden::sdk fmt::fmt Threads::Threads)
