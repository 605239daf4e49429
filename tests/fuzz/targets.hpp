#pragma once

// What is fuzzed. A target takes any bytes, and may only return or throw an error that its real callers
// catch.

#include <span>
#include <string_view>
#include <vector>

#include "tagwarden/bytes.hpp"

namespace tw::fuzz {

struct Target {
  std::string_view name;
  void (*run)(ByteView input);
  std::vector<Bytes> (*seeds)();  // Inputs that it accepts.

  /// False if it refused the input.
  [[nodiscard]] bool accepts(ByteView input) const;
};

std::span<const Target> targets();

// These run the code behind the decoder as well.
void take_packets(ByteView input);
std::vector<Bytes> sample_packets();
void take_tunnel_packets(ByteView input);
std::vector<Bytes> sample_tunnel_packets();
void take_ticks(ByteView input);
std::vector<Bytes> sample_ticks();
void serve_requests(ByteView input);
std::vector<Bytes> sample_requests();
void answer_question(ByteView input);
std::vector<Bytes> sample_questions();
void open_segment(ByteView input);
std::vector<Bytes> sample_segments();

/// From a short run of a small federation.
std::vector<Bytes> sample_batches();
std::vector<Bytes> sample_peer_frames();

}  // namespace tw::fuzz
