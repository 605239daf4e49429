tagwarden_library(web USES Boost::url tw_metrics tw_operate tw_report)

# Each file of the page becomes a name and a string literal, for page.cpp.
file(GLOB files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/page page/*)
set(literals "")
foreach(name IN LISTS files)
  file(READ page/${name} text)
  string(APPEND literals "{\"/${name}\", R\"page(${text})page\"},\n")
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/${name})
endforeach()
file(CONFIGURE OUTPUT page_files.inc CONTENT "@literals@" @ONLY)
target_include_directories(tw_web PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
