#include "storage/unopened_log.hpp"

#include "storage/repairs.hpp"

namespace tw::storage {
namespace {

class UnopenedLog final : public Log, Repairs {
 public:
  UnopenedLog(std::string damage, std::function<void()> wake)
      : damage_(std::move(damage)), wake_(std::move(wake)) {}
  explicit UnopenedLog(std::string failure) : failure_(std::move(failure)) {}

  void poll() override {}
  [[nodiscard]] Index first() const override { return 1; }
  [[nodiscard]] Index last() const override { return 0; }
  [[nodiscard]] Index synced() const override { return 0; }
  [[nodiscard]] Term term_at(Index /*index*/) const override { return 0; }
  [[nodiscard]] Index needed_from() const override { return 1; }
  std::optional<Entry> read(Index /*index*/) override { return std::nullopt; }

  void append(Entry /*entry*/) override { invariant(false, "a log in doubt takes no entries"); }
  void truncate_after(Index /*index*/) override {}
  void restart_after(Index /*index*/, Term /*term*/) override {}
  void trim_before(Index /*index*/) override {}
  void thin_before(Index /*index*/, Thinner /*thinner*/) override {}
  [[nodiscard]] const Ballot& ballot() const override { return ballot_; }
  void save_ballot(const Ballot& /*ballot*/) override {}
  [[nodiscard]] bool settled() const override { return false; }

  [[nodiscard]] std::uint64_t stored_bytes() const override { return 0; }
  [[nodiscard]] bool disk_full() const override { return false; }
  [[nodiscard]] const std::optional<std::string>& failure() const override { return failure_; }
  [[nodiscard]] bool damaged() const override { return failure_ && !damage_.empty(); }
  Repairs* repairs() override { return this; }

 private:
  void take_on() override {}
  void scrub() override {}
  [[nodiscard]] std::vector<Damage> damage() const override {
    return {{.first = 1, .last = 0, .segment_last = std::numeric_limits<Index>::max(), .text = damage_}};
  }
  [[nodiscard]] bool has_damage() const override { return true; }
  [[nodiscard]] bool is_in_doubt() const override { return true; }
  void mend(std::vector<Entry> /*entries*/) override {}
  void give_up(std::string reason) override {
    failure_ = std::move(reason);
    if (wake_) wake_();
  }

  std::string damage_;
  std::function<void()> wake_;
  Ballot ballot_;
  std::optional<std::string> failure_;
};

}  // namespace

std::unique_ptr<Log> unopened_log(std::string damage, std::function<void()> wake) {
  return std::make_unique<UnopenedLog>(std::move(damage), std::move(wake));
}

std::unique_ptr<Log> failed_log(std::string failure) {
  return std::make_unique<UnopenedLog>(std::move(failure));
}

}  // namespace tw::storage
