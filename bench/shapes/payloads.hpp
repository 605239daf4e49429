#pragma once

// Cameras whose frames are of the largest size, or of a half, a quarter and so on down to 1/128 of it.
// Or they are of 64 bytes, and larger in one second of three.

#include <vector>

#include "shapes/pipelines.hpp"

namespace bench {

struct Picture {
  std::uint32_t round = 0;
  std::vector<std::uint64_t> words;
};

inline Picture picture_of(std::uint64_t seed, std::uint32_t camera, std::uint32_t round,
                          std::uint32_t most_kib, std::uint32_t burst_bytes) {
  const std::uint64_t key = value_of(seed, camera, round);
  std::size_t words = std::size_t{most_kib} * 128 >> key % 8;
  if (burst_bytes > 0) words = (in_a_burst(round) ? burst_bytes : sizeof(Sample)) / 8;
  // The round and the count take one word of the encoded message.
  Picture picture{round, std::vector<std::uint64_t>(words - 1)};
  for (std::size_t word = 0; word < picture.words.size(); ++word) picture.words[word] = mix(key, word);
  return picture;
}

struct Camera : tw::Federate {
  struct Params {
    std::uint64_t seed = 0;
    std::uint32_t most_kib = 1;
    std::uint32_t burst_bytes = 0;
  };
  using State = Source::State;

  tw::Timer timer{this, "timer", {.period = tick}};
  tw::Output<Picture> out{this, "out"};

  void declare(tw::Reactions<State, Params>& react) const {
    react.on(timer).writes(out).run([](State& state, const Params& params, tw::Context self,
                                       tw::Writer<Picture> writer) {
      writer.set(picture_of(params.seed, self.index(), state.round++, params.most_kib, params.burst_bytes));
    });
  }
};

struct PictureRelay : RelayOf<Picture> {};

struct PictureJudge : Judge {
  struct Params {
    std::string board;
    std::uint32_t most_kib = 1;
    std::uint32_t burst_bytes = 0;
    Duration spread{};
  };

  tw::Input<Picture> in{this, "in"};
  Params sizes;

  void open(const Params& params, const tw::Self& self) {
    Judge::open({params.board, params.spread}, self);
    sizes = params;
  }

  void declare(tw::Deliveries& deliver) {
    deliver.on(in, [this](const tw::Delivery<Picture>& got) {
      record(
          got,
          got->words ==
                  picture_of((*board)->seed, column, got->round, sizes.most_kib, sizes.burst_bytes).words &&
              in_round(got, column));
    });
  }
};

}  // namespace bench
