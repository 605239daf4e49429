#include "protocol/handshake.hpp"

#include <fmt/core.h>

namespace tw::protocol {
namespace {

std::string text_of(Versions range) {
  if (range.oldest == range.newest) return fmt::format("version {}", range.newest);
  return fmt::format("versions {} to {}", range.oldest, range.newest);
}

/// It reads no further than it must, since the rest may have another layout.
std::optional<std::string> mismatch_in(ByteView frame, Versions own_versions, Levels own_levels) {
  Hello hello;
  decode(frame, hello.magic);
  if (hello.magic != magic) return "the caller does not speak Tagwarden's protocol";
  decode(frame, hello.versions.newest);
  hello.versions.oldest = hello.versions.newest;
  if (hello.versions.newest >= versions.oldest) decode(frame, hello.versions.oldest);
  if (!own_versions.shared_with(hello.versions)) {
    return fmt::format("the caller speaks protocol {} and the node {}, so {}", text_of(hello.versions),
                       text_of(own_versions),
                       hello.versions.newest < own_versions.oldest ? "the caller needs a later Tagwarden"
                                                                   : "upgrade the nodes first");
  }
  decode(frame, hello.levels);
  if (!hello.levels || own_levels.meets(*hello.levels)) return std::nullopt;
  return fmt::format("the caller runs at {} and the node at {}, so the caller needs {} Tagwarden",
                     hello.levels->text(), own_levels.text(),
                     hello.levels->highest < own_levels.lowest ? "a later" : "an earlier");
}

}  // namespace

// It is weak so that tests can link a stand-in for the next release.
[[gnu::weak]] Versions offered_versions() { return versions; }

ClientVersion own_version() { return {versions.newest, {TAGWARDEN_RELEASE}}; }

std::variant<Rejection, Hello> read_hello(ByteView frame, Versions own_versions, Levels own_levels) {
  try {
    if (auto reason = mismatch_in(frame, own_versions, own_levels)) return Rejection{*std::move(reason)};
    Hello hello;
    decode(frame, hello);
    return hello;
  } catch (const DecodeError& error) {
    return Rejection{fmt::format("the caller's greeting is malformed: {}", error.what())};
  }
}

}  // namespace tw::protocol
