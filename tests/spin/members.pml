/*
 * Members in the log: joint consensus with old and empty disks, for up to five copies. The product has rules 2, 3 and 5,
 * for five places whose holders change. The rest is not built (journal/members-in-the-log.md).
 *
 * The rules:
 *   1. Members take effect as they are appended. A change is a joint entry and then a final one, and each is appended
 *      only once the one before is committed. Under a joint entry, commits and elections need a majority of both sets.
 *   2. A copy that starts has its claim stored by others, which answer with where their logs end. It joins once
 *      its own log is as good as every answer, and the answers meet every majority of each set that its log names.
 *      Its own disk is no answer, and nor is one that was empty and has not joined. A copy whose own disk was empty
 *      needs one answer more from each set, since one may be from an old disk, unless the set has no more to give.
 *      It needs none if the usual number have joined.
 *   3. Every acknowledgement, vote and answer carries the claims that its sender knows. Whoever learns of a claim voids
 *      what that copy said before, and hears its earlier process no more.
 *   4. A copy that is added has a name that was never used.
 *   5. A place's new holder is an empty disk, and its claim says so. A disk from before that claim counts as empty too, for
 *      any copy that knows of the claim, or has an answer that does.
 *
 * Copy 0 leads term 1 at first. FIRST, SECOND and THIRD are sets of copies, as bits. The members go from FIRST to either
 * of the others, and from SECOND to THIRD. A copy outside FIRST is a learner with nothing yet.
 *
 * A vote or acknowledgement sits in a slot until it is used, so it may be delayed for any time. Any copy may fetch a
 * better log, which also stands for an acknowledgement that is lost. An old disk has a prefix of any copy's log, and
 * has forgotten every later term, vote and claim. Either one disk is old, or any number are empty. With MIXED, one may be old
 * and another empty, which takes five members. With RIVALS, the
 * process that had a lost disk runs on elsewhere, and acknowledges and votes. A crash that keeps the disk skips
 * rule 2, which could only hold it back. With FORMER, copy 1 is a new holder that has joined, and one copy missed its claim.
 * The former holder may take the place back, beside an old disk. Backups that have run elsewhere are left to witness.pml.
 *
 * Progress is not checked. It asserts that a term has one leader, that a committed entry never changes, that every later leader has it, and
 * that it is still on the majorities that committed it whenever no disk is old or empty.
 *
 * Each of these weakens a rule, and must lead to a violation:
 *   SINGLE_STEP      change one member with no joint entry
 *   OLD_SET_ONLY     ask only for the old set's majority under a joint entry
 *   NEW_SET_ELECTS   let the new set alone elect a leader under a joint entry
 *   EARLY_FINAL      append the final entry before the joint one is committed
 *   OWN_ANSWER       count its own disk as an answer
 *   EMPTY_ANSWER     count an empty disk's answer
 *   NO_SPARE         let an empty disk do with as few answers as any other
 *   FIRST_MEMBERS    go by the members that its disk had as it started
 *   NO_PULL          join without reaching the target
 *   SECOND_VOTE      vote in the adopted term
 *   BARE_ACKS        send no claims with an acknowledgement
 *   BARE_VOTES       ...or with a vote
 *   BARE_ANSWERS     ...or with an answer
 *   STALE_ANSWERS    keep the answer of a copy that has started again since
 *   FORMER_ANSWERS   count the answer of a former holder's disk
 *   FORMER_ASKS      let that disk do with as few answers as any other
 *   REUSED_NAME      let a copy that was removed delete its log, and start again under its name
 */

#ifndef COPIES
#define COPIES 5
#endif
#ifndef FIRST
#define FIRST 31
#endif
#ifndef SECOND
#define SECOND 0
#endif
#ifndef THIRD
#define THIRD 0
#endif
#ifndef ENTRIES
#define ENTRIES 1
#endif
#ifndef CANDIDACIES
#define CANDIDACIES 1
#endif
#ifndef LOSSES
#define LOSSES 1
#endif
#ifndef FETCHES
#define FETCHES 1
#endif
#ifndef CRASHES
#define CRASHES 0
#endif
/* Which copies may lose a disk, and which may stand. Where copies are alike, a few speak for the rest. */
#ifndef LOSERS
#define LOSERS 31
#endif
#ifndef STANDERS
#define STANDERS 31
#endif

#define bit_of(c) (1 << (c))
#define has(set, c) (((set) >> (c)) & 1)
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4))

/* An entry is its term and the members that are in force from it on. The odd ones are joint. */
#define AT_FIRST 0
#define FIRST_TO_SECOND 1
#define AT_SECOND 2
#define SECOND_TO_THIRD 3
#define AT_THIRD 4
#define FIRST_TO_THIRD 5
#define old_set(m) (m == AT_THIRD -> THIRD : (m == AT_SECOND || m == SECOND_TO_THIRD -> SECOND : FIRST))
#define new_set(m) (m == AT_FIRST -> FIRST : (m <= AT_SECOND -> SECOND : THIRD))
#define term_of(entry) ((entry) / 8)
#define members_of(entry) ((entry) % 8)

#define is_majority(some, set) (2 * size((some) & set) > size(set))
#ifdef OLD_SET_ONLY
#define is_quorum(some, m) is_majority(some, old_set(m))
#else
#define is_quorum(some, m) (is_majority(some, old_set(m)) && is_majority(some, new_set(m)))
#endif
#ifdef NEW_SET_ELECTS
#define elects(some, m) is_majority(some, new_set(m))
#else
#define elects(some, m) is_quorum(some, m)
#endif
#define meets_every_majority(some, m) (!is_majority(~(some), old_set(m)) && !is_majority(~(some), new_set(m)))

mtype = { follower, candidate, leader, recovering };

typedef Copy {
  mtype role = follower;
  byte term = 1;
  bool voted = true;
  byte log[ENTRIES + 1];  /* From index 1. */
  byte last;
  byte synced;
  byte claims;  /* A bit for each lost disk whose new start it knows of. */
  bool is_empty;
  bool is_former;
  bool knows_new_holder;

  byte acked[ENTRIES + 1];  /* Who has each entry, in this copy's term as leader. At 0, who has voted for it. */
  byte answered;
  byte former_answers;
  byte joined_answers;  /* Only for a disk that is empty or a former holder's. */
  byte target;
#ifdef FIRST_MEMBERS
  byte first_members;
#endif
}

Copy copy[COPIES];
byte candidacies, crashes, fetches, losses;
byte loser[LOSSES + 1];  /* By the number of the loss. */
byte loser_term[LOSSES + 1], loser_end[LOSSES + 1], loser_claims[LOSSES + 1];  /* Of the process that had the disk. */
bool has_returned;
byte forgetful;          /* Those whose disks were lost, until they join. */

/* What has happened, for the assertions and for what a leader may know to be committed. */
byte led = bit_of(1);
byte committed[ENTRIES + 1];
byte committed_in[ENTRIES + 1];
byte last_committed, committed_under;

hidden byte k, c, at, m, some;

#define me copy[self]
#define has_joined(c) (copy[c].role != recovering)
#define end_of(c) (term_of(copy[c].log[copy[c].last]) * (ENTRIES + 1) + copy[c].last)
#define my_members members_of(me.log[me.last])
#define holders(index) (me.acked[index] | (me.synced >= index -> bit_of(self) : 0))
#define may_commit(index) \
  (me.role == leader && index <= me.last && term_of(me.log[index]) == me.term && is_quorum(holders(index), my_members))
#define may_append (me.role == leader && me.last < ENTRIES)
#define members_are_committed (members_of(me.log[last_committed]) == my_members && me.log[last_committed] == committed[last_committed])
#ifdef REUSED_NAME
#define may_lose (losses == 1 && has(LOSERS, self))  /* After the deletion, which shortens the search. */
#else
#define may_lose (losses < LOSSES && has(LOSERS, self))
#endif

#define former_ones (copy[1].is_former << 1)
#define other_losers (forgetful & ~bit_of(self) & ~former_ones)
#ifdef MIXED
#define may_be_old ((other_losers & ~empty_ones) == 0)
#define may_be_empty true
#else
#define may_be_old (other_losers == 0)
#define may_be_empty ((other_losers & ~empty_ones) == 0)
#endif

#ifdef FIRST_MEMBERS
#define members_to_ask me.first_members
#else
#define members_to_ask my_members
#endif
#ifdef OWN_ANSWER
#define are_enough(others, m) meets_every_majority(others | bit_of(self), m)
#else
#define are_enough(others, m) meets_every_majority(others, m)
#endif
#define empty_ones (copy[0].is_empty | copy[1].is_empty << 1 | copy[2].is_empty << 2 | \
                    (COPIES > 3 && copy[3 % COPIES].is_empty) << 3 | (COPIES > 4 && copy[4 % COPIES].is_empty) << 4)
#ifdef FORMER_ANSWERS
#define answers me.answered
#else
#define answers (me.answered & ~(me.knows_new_holder -> me.former_answers : 0))
#endif
#ifdef FORMER_ASKS
#define is_as_empty me.is_empty
#else
#define is_as_empty (me.is_empty || me.is_former && me.knows_new_holder)
#endif
#define has_spare_in(set) (2 * (size(set & ~answers) + 1) <= size(set) || (set & ~me.answered & ~empty_ones & ~former_ones) == 0)
#ifdef NO_SPARE
#define has_spare true
#else
#define has_spare (has_spare_in(old_set(members_to_ask)) && has_spare_in(new_set(members_to_ask)))
#endif
#define has_heard_enough \
  (are_enough(answers, members_to_ask) && (!is_as_empty || has_spare || are_enough(me.joined_answers, members_to_ask)))
#ifdef EMPTY_ANSWER
#define can_answer(c) true
#else
#define can_answer(c) (!copy[c].is_empty)
#endif
#ifdef NO_PULL
#define reached_target true
#else
#define reached_target (end_of(self) >= me.target)
#endif

inline forget_role() {
  for (k : 0 .. ENTRIES) { me.acked[k] = 0 }
  me.role = (has_joined(self) -> follower : me.role)
}

inline adopt(new_term) {
  if
  :: new_term > me.term -> me.term = new_term; me.voted = false; forget_role()
  :: else
  fi
}

inline learn(learner, news) {
  for (c : 0 .. LOSSES) {
    if
    :: has(news & ~copy[learner].claims, c) ->
      for (k : 0 .. ENTRIES) { copy[learner].acked[k] = copy[learner].acked[k] & ~bit_of(loser[c]) }
#ifndef STALE_ANSWERS
      copy[learner].answered = copy[learner].answered & ~bit_of(loser[c]);
      copy[learner].joined_answers = copy[learner].joined_answers & ~bit_of(loser[c])
#endif
    :: else
    fi
  }
  copy[learner].claims = copy[learner].claims | news
}

inline keep_through(index) {
  me.last = index;
  for (k : me.last + 1 .. ENTRIES) { me.log[k] = 0 }
  me.synced = me.last
}

/* Takes and syncs the first entry of `source` that this copy lacks. Leaves `at` where the two now agree. */
inline take_entry(source) {
  at = 0;
  do
  :: at < copy[source].last && me.log[at + 1] == copy[source].log[at + 1] -> at++
  :: else -> break
  od;
  if
  :: at < copy[source].last -> at++; keep_through(at); me.log[at] = copy[source].log[at]
  :: else -> me.synced = me.last
  fi
}

inline append(members) {
  m = members;
  me.last++;
  me.log[me.last] = me.term * 8 + m;
  me.synced = (crashes < CRASHES -> me.synced : me.last)  /* Only a crash could tell. */
}

inline start_over() {
  me.role = recovering;
  me.answered = 0;
  me.joined_answers = 0;
  me.former_answers = 0;
  me.target = 0
}

inline come_back_with(source, kept) {
#ifdef RIVALS
  loser_term[losses] = me.term;
  loser_end[losses] = end_of(self);
  loser_claims[losses] = me.claims;
#endif
  for (k : 1 .. ENTRIES) { me.log[k] = copy[source].log[k] }
  keep_through(kept);
  start_over();
  forget_role();
  me.term = term_of(me.log[me.last]);
  me.voted = false;
  me.knows_new_holder = false;
  me.claims = bit_of(losses) | (losses > 0 && loser[0] == self);  /* A later start outranks an earlier one. */
#ifdef FIRST_MEMBERS
  me.first_members = my_members;
#endif
  loser[losses] = self;
  losses++
}

inline put_back(source, kept) {
  d_step {
    may_lose && may_be_old && kept <= copy[source].last ->
    come_back_with(source, kept);
    me.is_empty = false;
    forgetful = forgetful | bit_of(self)
  }
}

inline commit(index) {
  d_step {
    may_commit(index) ->
    for (k : 1 .. index) {
      assert(committed[k] == 0 || committed[k] == me.log[k]);
      committed[k] = me.log[k];
      committed_in[k] = (committed_in[k] == 0 || committed_in[k] > me.term -> me.term : committed_in[k]);
      /* A later leader may have been elected already. */
      for (c : 0 .. COPIES - 1) { assert(copy[c].role != leader || copy[c].term < me.term || copy[c].log[k] == committed[k]) }
    }
    if
    :: index > last_committed -> last_committed = index; committed_under = my_members
    :: else
    fi
  }
}

inline talk_to(peer) {
  if
  :: d_step {  /* Vote. */
      peer != self && has_joined(self) && copy[peer].role == candidate && end_of(peer) >= end_of(self) &&
          (copy[peer].term > me.term || copy[peer].term == me.term && !me.voted) ->
      adopt(copy[peer].term);
      me.voted = true;
      me.synced = me.last;
#ifndef BARE_VOTES
      learn(peer, me.claims);
#endif
      copy[peer].acked[0] = copy[peer].acked[0] | bit_of(self)
    }
  :: d_step {  /* Follow. A copy that has not joined only fetches. */
      peer != self && has_joined(self) && copy[peer].role == leader && copy[peer].term >= me.term && copy[peer].last > 0 ->
      adopt(copy[peer].term);
      forget_role();
      take_entry(peer);
#ifndef BARE_ACKS
      learn(peer, me.claims);
#endif
      for (k : 1 .. at) { copy[peer].acked[k] = copy[peer].acked[k] | bit_of(self) }
      skip  /* A d_step cannot end in a loop. */
    }
  :: d_step {  /* Fetch a better log. */
      end_of(peer) > end_of(self) && (me.role == recovering || has_joined(self) && me.role != leader && fetches < FETCHES) ->
      fetches = fetches + has_joined(self);
      adopt(copy[peer].term);
      forget_role();
      take_entry(peer)
    }
  :: d_step {  /* Have the claim stored, and hear where that log ends. */
      peer != self && me.role == recovering && !has(me.answered, peer) && can_answer(peer) ->
      learn(peer, me.claims);
      adopt(copy[peer].term);
#ifndef BARE_ANSWERS
      learn(self, copy[peer].claims);
#endif
      me.answered = me.answered | bit_of(peer);
      me.joined_answers = me.joined_answers | ((me.is_empty || me.is_former) && has_joined(peer)) << peer;
      me.former_answers = me.former_answers & ~bit_of(peer) | former_ones & bit_of(peer);
      me.knows_new_holder = me.knows_new_holder || copy[peer].knows_new_holder;
      me.target = (end_of(peer) > me.target -> end_of(peer) : me.target)
    }
  :: put_back(peer, 1)
#if ENTRIES > 1
  :: put_back(peer, 2)
#endif
#if ENTRIES > 2
  :: put_back(peer, 3)
#endif
  fi
}

/* The process that the disk of that loss had. */
inline hear_earlier_process(loss) {
  d_step {
    loss < losses && loser[loss] != self && has_joined(loser[loss]) && !has(me.claims, loss) &&
        (me.role == leader && me.term >= loser_term[loss] || me.role == candidate && me.term > loser_term[loss] && end_of(self) >= loser_end[loss]) ->
    learn(self, loser_claims[loss]);
    for (k : (me.role == leader) .. (me.role == leader -> me.last : 0)) { me.acked[k] = me.acked[k] | bit_of(loser[loss]) }
    loser_term[loss] = me.term;
    loser_end[loss] = (me.role == leader && end_of(self) > loser_end[loss] -> end_of(self) : loser_end[loss])
  }
}

proctype run_copy(byte self) {
end:
  do
  :: talk_to(0)
  :: talk_to(1)
  :: talk_to(2)
#if COPIES > 3
  :: talk_to(3)
#endif
#if COPIES > 4
  :: talk_to(4)
#endif
#ifdef RIVALS
  :: hear_earlier_process(0)
  :: hear_earlier_process(1)
#endif

  :: d_step {  /* Stand. */
      has_joined(self) && candidacies < CANDIDACIES && has(STANDERS, self) ->
      candidacies++;
      adopt(me.term + 1);
      me.voted = true;
      me.synced = me.last;
      me.role = candidate
    }
  :: d_step {  /* Win. */
      me.role == candidate && elects(me.acked[0] | bit_of(self), my_members) ->
      me.role = leader;
      me.acked[0] = 0;
      assert(!has(led, me.term));
      for (k : 1 .. last_committed) { assert(committed_in[k] > me.term || me.log[k] == committed[k]) }
      led = led | bit_of(me.term)
    }
  :: d_step { may_append && (SECOND == 0 || term_of(me.log[me.last]) < me.term && me.term > 1) -> append(my_members) }
#ifdef SINGLE_STEP
  :: d_step { may_append && my_members == AT_FIRST && SECOND != 0 -> append(AT_SECOND) }
  :: d_step { may_append && my_members == AT_FIRST && THIRD != 0 -> append(AT_THIRD) }
#else
  :: d_step { may_append && my_members == AT_FIRST && SECOND != 0 -> append(FIRST_TO_SECOND) }
  :: d_step { may_append && my_members == AT_FIRST && THIRD != 0 -> append(FIRST_TO_THIRD) }
  :: d_step { may_append && my_members == AT_SECOND && THIRD != 0 && members_are_committed -> append(SECOND_TO_THIRD) }
#endif
  :: d_step {
#ifdef EARLY_FINAL
      may_append && my_members % 2 == 1 ->
#else
      may_append && my_members % 2 == 1 && members_are_committed ->
#endif
      append((my_members == FIRST_TO_SECOND -> AT_SECOND : AT_THIRD))
    }
  :: d_step { me.synced < me.last -> me.synced = me.last }
  :: commit(1)
#if ENTRIES > 1
  :: commit(2)
#endif
#if ENTRIES > 2
  :: commit(3)
#endif

  :: d_step { crashes < CRASHES && me.role == leader -> crashes++; keep_through(me.synced); forget_role() }
  :: put_back(self, 0)
  :: d_step {  /* Get an empty disk. */
      may_lose && may_be_empty ->
      come_back_with(self, 0);
      me.is_empty = true;
      forgetful = forgetful | bit_of(self)
    }
#ifdef FORMER
  :: d_step {  /* The former holder takes its place back. */
      self == 1 && me.knows_new_holder && !has_returned && losses < LOSSES ->
      has_returned = true;
      come_back_with(self, 0);
      me.is_former = true;
      forgetful = forgetful | bit_of(self)
    }
#endif
#ifdef REUSED_NAME
  :: d_step {
      losses == 0 && self == 1 && members_of(committed[last_committed]) == AT_SECOND && !has(SECOND, self) ->
      come_back_with(self, 0);
      me.is_empty = true
    }
#endif
  :: d_step {  /* Join. */
      me.role == recovering && has_heard_enough && reached_target ->
      start_over();
      me.role = follower;
      me.is_empty = false;
      me.is_former = false;
#ifndef SECOND_VOTE
      me.voted = true;
#endif
      forgetful = forgetful & ~bit_of(self)
    }
  :: d_step {
      self == 0 && forgetful == 0 && last_committed > 0 ->
      some = 0;
      for (c : 0 .. COPIES - 1) {
        some = some | (copy[c].synced >= last_committed && copy[c].log[last_committed] == committed[last_committed] -> bit_of(c) : 0)
      }
      assert(is_quorum(some, committed_under))
    }
  od
}

init {
  byte each;
  atomic {
    copy[0].role = leader;
#ifdef FORMER
    for (each : 0 .. COPIES - 1) { copy[each].knows_new_holder = true }
    if
    :: copy[0].knows_new_holder = false
    :: copy[2].knows_new_holder = false
    :: copy[3].knows_new_holder = false
    fi;
#endif
    for (each : 0 .. COPIES - 1) { run run_copy(each) }
    each = 0
  }
}
