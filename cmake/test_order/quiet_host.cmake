# Tests that need what the others would take from them. `./dev test` runs them by themselves.

# These end only once `status` is healthy, for which a chain of commits must fit in a maxwait of 20 ms.
set_tests_properties(
  outside.code_is_applied_under_faults
  outside.doctored_records_fail
  outside.power_cuts_with_other_code_or_a_lost_sender
  outside.promises_hold_under_faults
  PROPERTIES LABELS quiet_host)
