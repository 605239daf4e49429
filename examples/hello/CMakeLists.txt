tagwarden_module(hello hello.cpp)
