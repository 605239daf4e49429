tagwarden_module(lookout module/lookout.cpp)
tagwarden_module(wary_lookout module/lookout.cpp)
target_compile_definitions(lookout PRIVATE LOOKOUT_MARGIN=2000)
target_compile_definitions(wary_lookout PRIVATE LOOKOUT_MARGIN=3000)

tagwarden_rig_cases(recording RecordingTest)
