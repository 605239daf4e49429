tagwarden_module(troubled module/troubled.cpp)

tagwarden_rig_cases(verdict VerdictTest)
