#include "audit/content_check.hpp"

namespace tw::audit {

ContentCheck::ContentCheck(Scene& scene)
    : scene_(scene),
      last_tags_(scene.wiring.channels()),
      silent_from_(scene.wiring.federates(), Tag::never()) {}

void ContentCheck::on(const history::Emit& emit) {
  const std::uint32_t writer = scene_.wiring.route(emit.channel).writer;
  if (writer == none) throw DecodeError("a message is emitted on another shard's channel");
  if (!step_ || step_->federate != writer || step_->tag != emit.tag) {
    scene_.flag(Promise::content, "{} carries a message for {} that no step of its writer emitted",
                scene_.wiring.spec().channel_name(emit.channel), to_text(emit.tag));
  }
  if (emit.tag >= silent_from_[writer]) {
    scene_.flag(Promise::content, "{} emitted at {}, after its end of stream", scene_.name(writer),
                to_text(emit.tag));
  }
  ascend(last_tags_[emit.channel], emit.channel, emit.tag);
}

void ContentCheck::on(const history::Arrive& arrive, bool overtaken) {
  if (scene_.wiring.route(arrive.channel).writer != none)
    throw DecodeError("a message arrives on one of the shard's own channels");
  std::optional<Tag>& last = last_tags_[arrive.channel];
  ascend(overtaken ? last_overtaken_[arrive.channel] : last, arrive.channel, arrive.tag);
  last = std::max(last, std::optional{arrive.tag});
}

void ContentCheck::on(const history::EndOfStream& end) {
  const bool stepping = step_ && step_->federate == end.federate;
  silent_from_[end.federate] = stepping ? step_->tag.next() : earliest_tag;
}

void ContentCheck::ascend(std::optional<Tag>& last, Channel channel, Tag tag) {
  if (last >= tag) {
    scene_.flag(Promise::content, "{} carries {} after that tag or a later one",
                scene_.wiring.spec().channel_name(channel), to_text(tag));
  } else {
    last = tag;
  }
}

}  // namespace tw::audit
