#include "gather/release_columns.hpp"

#include <numeric>

#include "tagwarden/codec.hpp"

namespace tw::gather {

ReleaseColumns ReleaseColumns::read(const std::filesystem::path& folder) {
  ReleaseColumns columns;
  history::ReleaseSample last{.shard = none};
  history::read_releases(folder, [&](const history::ReleaseSample& sample) {
    if (sample.shard != last.shard || sample.tag != last.tag || sample.released != last.released) {
      columns.shards.push_back(sample.shard);
      columns.tag_steps.push_back(sample.tag - last.tag);
      columns.release_steps.push_back(sample.released - last.released);
      columns.counts.push_back(0);
      last = sample;
    }
    ++columns.counts.back();
    columns.federates.push_back(sample.federate);
  });
  return columns;
}

void ReleaseColumns::visit(const std::function<void(const history::ReleaseSample&)>& visit) const {
  const std::size_t moments = shards.size();
  if (tag_steps.size() != moments || release_steps.size() != moments || counts.size() != moments ||
      std::accumulate(counts.begin(), counts.end(), std::size_t{0}) != federates.size())
    throw DecodeError("the release samples are incomplete");
  Time tag{};
  Time released{};
  auto federate = federates.begin();
  for (std::size_t moment = 0; moment < moments; ++moment) {
    tag += tag_steps[moment];
    released += release_steps[moment];
    for (std::uint32_t sample = 0; sample < counts[moment]; ++sample)
      visit({shards[moment], *federate++, tag, released});
  }
}

}  // namespace tw::gather
