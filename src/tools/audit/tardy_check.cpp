#include "audit/tardy_check.hpp"

#include <algorithm>

namespace tw::audit {

void TardyCheck::restore(const history::Snapshot& snapshot) {
  // A snapshot does not say which of the tags behind it were timed out, so any of them may have been.
  for (std::uint32_t input = 0; input < scene_.wiring.federate(snapshot.federate).inputs.size(); ++input) {
    const Receiver& to = scene_.wiring.receiver(snapshot.federate, input);
    inputs_[to.id] = {.closed_until = to.reply ? oldest_tag(snapshot) : snapshot.floor, .guessed = true};
  }
  for (const history::InputSnapshot& saved : snapshot.inputs) {
    Input& input = inputs_[scene_.wiring.receiver(snapshot.federate, saved.input).id];
    input.closed_until = std::max(input.closed_until, saved.timed_out_until);
    if (!saved.queue.empty()) input.unheard_from = saved.queue.back().tag.next();
  }
}

void TardyCheck::on(const history::Timeout& timeout) {
  const Receiver& to = scene_.wiring.receiver(timeout.federate, timeout.input);
  Input& input = inputs_[to.id];
  if (timeout.until <= input.unheard_from) {
    scene_.flag(Promise::hold, "{} timed out {}, though a message for that tag or a later one had arrived",
                scene_.name(to), to_text(timeout.event));
  }
  input.closed_until = std::max(input.closed_until, timeout.until);
  input.guessed = false;
}

void TardyCheck::vacate(const history::Step& last) {
  for (std::uint32_t position = 0; position < scene_.wiring.federate(last.federate).inputs.size();
       ++position) {
    Input& input = inputs_[scene_.wiring.receiver(last.federate, position).id];
    input.closed_until = std::max(input.closed_until, last.tag.next());
  }
}

void TardyCheck::on(const Receiver& to, Tag tag, bool tardy, bool overtaken) {
  Input& input = inputs_[to.id];
  if (overtaken && !tardy) {
    scene_.flag(Promise::order, "the message for {} at {} was overtaken, though it was not tardy",
                scene_.name(to), to_text(tag));
  } else if (tardy && !overtaken && tag < input.unheard_from) {
    scene_.flag(Promise::tardiness, "{} called a message for {} tardy, but had seen that tag before",
                scene_.name(to), to_text(tag));
  } else if (tardy && !closed(to, tag)) {
    scene_.flag(Promise::tardiness, "{} called a message for {} tardy, but had not timed that tag out",
                scene_.name(to), to_text(tag));
  }
  input.unheard_from = std::max(input.unheard_from, tag.next());
}

}  // namespace tw::audit
