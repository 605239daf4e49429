tagwarden_module(vda5050 dispatch.cpp)
