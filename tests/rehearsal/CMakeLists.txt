tagwarden_module(rehearsed module/depot.cpp)
tagwarden_tests(rehearsal tw_simulate tw_sim tw_random_federation)

tagwarden_rig_cases(simulate SimulateTest)
if(TARGET python_package)
  tagwarden_rig_cases(simulate_python PythonTest)
endif()
