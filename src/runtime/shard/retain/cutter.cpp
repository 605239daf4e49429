#include "shard/retain/cutter.hpp"

#include "history/batch.hpp"

namespace tw::shard {
namespace {

constexpr std::size_t bytes_per_cut = std::size_t{256} << 10U;
constexpr std::size_t least_bytes_per_read = 256;

}  // namespace

const history::Debt* Cutter::find_excess() const {
  const history::Debt* largest = nullptr;
  std::uint64_t total = 0;
  for (const history::Debt& debt : debts_.all()) {
    const Allowance allowance = allowance_of(parts_, debt.reader);
    if (!allowance.gaps) continue;
    if (allowance.bytes > 0 && bytes_of(debt) > allowance.bytes) return &debt;
    total += bytes_of(debt);
    if (largest == nullptr || bytes_of(debt) > bytes_of(*largest)) largest = &debt;
  }
  return largest != nullptr && total > room_.share_for_gaps() ? largest : nullptr;
}

bool Cutter::cut() {
  debts_.forget_taken();
  const history::Debt* debt = find_excess();
  if (debt == nullptr) return false;
  const history::Cursor from = debts_.place_of(debt->reader);
  history::Cut cut{.reader = debt->reader, .from = from, .through = from.index - 1, .end = from};
  // That takes the oldest portion off its debt, and leaves it nearly all that was counted.
  Index last = debt->portions.front().first;
  if (cut.reader.kind == history::ReaderId::Kind::sink) {
    last = std::min(last, tables_.sink_places.through);
  } else {
    is_read_.assign(parts_.spec.own_channels(), false);
    for (const std::uint32_t each : outputs_with(tables_.subscribed, cut.reader.position))
      is_read_[tables_.subscribed[each].channel] = true;
  }
  for (std::size_t bytes = 0; cut.through < last && bytes < bytes_per_cut; ++cut.through) {
    const std::optional<storage::Entry> entry = parts_.log.read(cut.through + 1);
    if (!entry) break;
    drop(*entry, cut);
    bytes += least_bytes_per_read + entry->payload->size();
  }
  if (cut.through < from.index) return false;
  cut.entry = parts_.gate.open_index();
  if (cut.lost && tables_.cut_of(cut.reader) == nullptr) warn(cut.reader);
  parts_.note(cut);
  tables_.apply(cut);
  return true;
}

void Cutter::warn(history::ReaderId reader) const {
  const std::string& name = reader.kind == history::ReaderId::Kind::sink
                                ? parts_.spec.federates[reader.position].name
                                : tables_.subscribed[reader.position].name;
  parts_.observer.warn(parts_.spec, name + " has spent its allowance, so its oldest messages are dropped");
}

void Cutter::drop(const storage::Entry& entry, history::Cut& cut) const {
  history::Cursor cursor{entry.index};
  const auto pass = [&](bool is_its, Tag tag) {
    ++cursor.taken;
    if (!is_its || cursor <= cut.from) return;
    cut.lost.add({1, tag, tag});
    cut.end = cursor;
  };
  if (cut.reader.kind == history::ReaderId::Kind::sink) {
    return history::scan_batch(*entry.payload, [&](const history::Effect& effect) {
      pass(effect.federate == cut.reader.position, effect.tag);
    });
  }
  history::scan_batch(*entry.payload, [&](const history::Emit& emit) {
    if (is_read_[emit.channel]) pass(true, emit.tag);
  });
}

}  // namespace tw::shard
