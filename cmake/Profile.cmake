# The two builds of packaging/build. The first records which code runs, and the second is optimised for that.
if(TAGWARDEN_PROFILE STREQUAL "record")
  add_compile_options(-fprofile-generate)
  add_link_options(-fprofile-generate)
elseif(TAGWARDEN_PROFILE STREQUAL "use")
  # Threads lose some of each other's counts. Code that the training never ran is optimised as usual.
  add_compile_options(-fprofile-use -fprofile-correction -fprofile-partial-training -Wno-missing-profile)
  set(CMAKE_INTERPROCEDURAL_OPTIMIZATION ON)
  # GCC 12 then warns of paths that cannot be taken, wherever a vector grows.
  add_link_options(-Wno-stringop-overflow)
elseif(TAGWARDEN_PROFILE)
  message(FATAL_ERROR "TAGWARDEN_PROFILE is record or use, not ${TAGWARDEN_PROFILE}")
endif()
