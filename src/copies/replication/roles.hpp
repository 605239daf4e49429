#pragma once

// A copy has one role at a time. Each arrow is a function of PeerCopy, and nothing else changes the role.
//
//   Starting --begin_recovery--> Recovery --------finish_recovery--> Voter --take_lead--> Leadership
//   Starting --begin_on_vouch--> AwaitingWitness --finish_vouch----> Voter <--step_down-- Leadership
//   Starting --resume----------------------------------------------> Voter
//   Recovery --resume_on_mark--> Voter
//   Recovery --vouch-----------> AwaitingWitness
//   AwaitingWitness, Voter or Leadership --rejoin--> Recovery
//   any role --halt--> Halted
//
//                   Writes its log                Votes, and counts   Has a start number
//   Recovery        once its claim is stored      no                  no
//   AwaitingWitness no                            no                  yes
//   Voter           what another copy sends       yes                 yes
//   Leadership      only its own proposals        yes                 yes

#include <variant>

#include "replication/leadership.hpp"
#include "replication/recovery.hpp"

namespace tw::replication {

/// Only while the copy is constructed.
struct Starting {};

/// An operator has vouched for its disk, and no peer has stored its mark yet.
struct AwaitingWitness {};

/// It follows a leader, waits for one or campaigns, as its `Election` decides.
struct Voter {};

/// For the rest of its life.
struct Halted {
  std::string reason;
  bool superseded = false;  // This and the next are as in Status.
  bool by_earlier = false;
};

using CopyRole = std::variant<Starting, Recovery, AwaitingWitness, Voter, Leadership, Halted>;

}  // namespace tw::replication
