#include "simulation/clearance.hpp"

#include "base/overloaded.hpp"
#include "history/batch.hpp"
#include "simulation/chronicle.hpp"

namespace tw::simulation {

Clearance Clearance::of(const Written& written, const Written* before,
                        const std::vector<bool>& steps_decide) {
  using namespace history;
  using Decisions = boost::mp11::mp_list<Resume, Timeout, Tardy, Stamp, EndOfStream, Progress, Ceiling, Skip,
                                         StopAt, Gap, Quarantine, Release, NewCode>;
  Clearance own;
  if (before != nullptr) own = {false, before->clearance.furthest, before->clearance.leases};
  scan_batch(*written.entry.payload, Overloaded{[&](const Step& step) {
                                                  // A decision is committed first, so it needs no lease,
                                                  // however far ahead a client has tagged it.
                                                  if (!steps_decide[step.federate])
                                                    own.furthest = std::max(own.furthest, step.tag.time);
                                                  own.decides |= steps_decide[step.federate];
                                                },
                                                [&](const history::Lease& lease) {
                                                  // A later leader is bound by the last lease alone.
                                                  for (Lease& earlier : own.leases)
                                                    earlier.until = std::min(earlier.until, lease.until);
                                                  own.leases.push_back({lease.until, &written});
                                                },
                                                [&]<class Record>(const Record&) {
                                                  own.decides |=
                                                      boost::mp11::mp_contains<Decisions, Record>::value;
                                                }});
  std::erase_if(own.leases, [&](const Lease& lease) { return lease.until <= own.furthest; });
  return own;
}

Time may_leave_at(const Written& written) {
  if (!written.clearance.decides && !written.clearance.leases.empty()) {
    const Time early = std::max(
        {written.held_at, written.clearance.leases.front().entry->safe_at, written.before->may_leave_at});
    return std::min(written.safe_at, early);
  }
  return written.safe_at;
}

}  // namespace tw::simulation
