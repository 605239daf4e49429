tagwarden_module(chorus chorus.cpp)
