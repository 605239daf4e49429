tagwarden_module(gate module/gate.cpp)

tagwarden_rig_cases(old_disks OldDiskTest)
