#include "module/child/proxy.hpp"

#include "base/facts.hpp"
#include "base/python_hooks.hpp"
#include "module/child/host.hpp"

namespace tw::module {
namespace {

/// It keeps what a new child needs to rebuild the instance: its last saved state, and its turns since.
class Proxy final : public abi::Instance, public abi::WidthFollower, public StateJudge {
 public:
  Proxy(std::shared_ptr<Host> host, std::uint32_t type, std::uint32_t state_version,
        const abi::Identity& identity)
      : host_(std::move(host)), number_(host_->add_instance()), state_version_(state_version) {
    put_all(creation_, Call::create, number_, type, OwnIdentity::of(identity));
  }

  Proxy(const Proxy&) = delete;
  Proxy& operator=(const Proxy&) = delete;

  ~Proxy() override {
    host_->remove_instance();
    Host::Use use{*host_};
    try {
      if (use.still_has(child_)) use.ask(begin(Call::destroy));
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): it is gone all the same.
    }
  }

  void create() {
    Host::Use use{*host_};
    with_instance(use, [] { return ByteView{}; });
  }

  void react(const abi::Turn& turn, abi::Effects& effects) override {
    Host::Use use{*host_};
    put_turn(begin(Call::react), turn);
    ByteView answer = ask(use);
    decode(answer, effects);
    put_view(history_, request_);
    if (history_.size() > longest_history_) shorten_history(use);
  }

  void on_tardy(const abi::TardyEvent& event, abi::Effects& effects) const override {
    Host::Use use{*host_};
    put_all(begin(Call::on_tardy), event.port, event.slot, event.intended, event.delivered);
    append(request_, event.payload);
    ByteView answer = ask(use);
    decode(answer, effects);
  }

  void save(Bytes& out) const override {
    Host::Use use{*host_};
    append(out, fetch_state(use));
  }

  void load(ByteView state, std::uint32_t version) override {
    Host::Use use{*host_};
    encode(begin(Call::load), version);
    append(request_, state);
    ask(use);
    start_history();
  }

  bool follow_widths(const abi::Identity& identity) override {
    Host::Use use{*host_};
    encode(begin(Call::follow_widths), OwnIdentity::of(identity));
    const bool follows = from_bytes<bool>(ask(use));
    put_view(history_, request_);
    return follows;
  }

  [[nodiscard]] bool is_in_state(ByteView saved) const override {
    Host::Use use{*host_};
    append(begin(Call::is_in_state), saved);
    return from_bytes<bool>(ask(use));
  }

  [[nodiscard]] std::string state_as_json() const override {
    Host::Use use{*host_};
    begin(Call::state_as_json);
    return from_bytes<std::string>(ask(use));
  }

  void deliver(const abi::Delivery& got) override {
    const auto given = std::chrono::steady_clock::now();
    Host::Use use{*host_};
    with_instance(use, [&] {
      const Duration lag =
          got.lag + (std::chrono::steady_clock::now() - given);  // It may have been reopened.
      put_all(begin(Call::deliver), got.port, got.slot, got.tag, lag, got.stale, got.tardy, got.deadline,
              got.gap);
      append(request_, got.payload);
      return use.ask(request_);
    });
  }

  void fail_safe() override {
    Host::Use use{*host_};
    begin(Call::fail_safe);
    ask(use);
  }

 private:
  static constexpr std::size_t turns_between_saves = std::size_t{64} << 10U;  // In bytes.

  Bytes& begin(Call call) const {
    request_.clear();
    put_all(request_, call, number_);
    return request_;
  }

  ByteView ask(Host::Use& use) const {
    return with_instance(use, [&] { return use.ask(request_); });
  }

  /// A child may die of another instance's damage, or be killed. So only a call that also ends a fresh child,
  /// in which its instance is alone, is to blame.
  template <class Work>
  ByteView with_instance(Host::Use& use, const Work& work) const {
    for (bool is_alone = false;; is_alone = true) {
      try {
        if (const std::uint64_t child = use.start(); child != child_) {
          use.ask(creation_);
          for (ByteView requests = history_; !requests.empty();) use.ask(take_view(requests));
          child_ = child;
        }
        return work();
      } catch (const Died&) {
        if (is_alone) throw;
      }
    }
  }

  ByteView fetch_state(Host::Use& use) const {
    begin(Call::save);
    const ByteView state = ask(use);
    encode(begin(Call::load), state_version_);
    append(request_, state);
    start_history();
    return state;
  }

  /// With the request to load a state.
  void start_history() const {
    history_.clear();
    put_view(history_, request_);
    longest_history_ = 2 * history_.size() + turns_between_saves;
  }

  /// A state that cannot be saved fails the runtime's own save, and not whichever turn came now.
  void shorten_history(Host::Use& use) {
    try {
      fetch_state(use);
    } catch (const std::exception&) {
      longest_history_ *= 2;
    }
  }

  std::shared_ptr<Host> host_;
  std::uint32_t number_;
  std::uint32_t state_version_;
  Bytes creation_;
  mutable std::uint64_t child_ = 0;  // The last that had it.
  mutable Bytes history_;
  mutable std::size_t longest_history_ = turns_between_saves;
  Bytes& request_ = host_->request();
};

class ProxyType final : public abi::Type, public FactSource {
 public:
  ProxyType(std::shared_ptr<Host> host, std::uint32_t position, LoadedInfo loaded)
      : host_(std::move(host)), position_(position), loaded_(std::move(loaded)) {}

  [[nodiscard]] const abi::TypeInfo& info() const override { return loaded_.info; }
  [[nodiscard]] const Facts& facts() const override { return loaded_.facts; }
  [[nodiscard]] Host& host() const { return *host_; }

  [[nodiscard]] std::unique_ptr<abi::Instance> create(const abi::Identity& identity) const override {
    auto proxy = std::make_unique<Proxy>(host_, position_, info().state_version, identity);
    proxy->create();
    return proxy;
  }

 private:
  std::shared_ptr<Host> host_;
  std::uint32_t position_;
  LoadedInfo loaded_;
};

/// A node keeps every version that it has loaded, and each would keep its children for good.
void end_unused_versions_of(const std::shared_ptr<const ProxyType>& latest) {
  static std::mutex mutex;
  static auto& by_name = *new std::map<std::string, std::vector<std::weak_ptr<const ProxyType>>>;
  const std::lock_guard lock{mutex};
  auto& versions = by_name[latest->info().name];
  for (const auto& version : versions) {
    if (const auto type = version.lock()) type->host().end_if_unused(std::chrono::minutes{1});
  }
  versions.push_back(latest);
}

}  // namespace

void try_in_authors_folder(const Declared& module) {
  const std::filesystem::path main = std::filesystem::absolute(module.main);
  Process child{{.main = main,
                 .home = main.parent_path(),
                 .declared = std::vector(module.files.begin(), module.files.end())}};
  if (const Loaded loaded = child.loaded(); !loaded.failure.empty()) throw Error("{}", loaded.failure);
}

abi::Catalog load_in_children(const Source& source, Home::Origin origin) {
  const auto home = std::make_shared<Home>(source, origin);
  const auto for_federates = std::make_shared<Host>(home, false);
  const std::vector<LoadedInfo> types = for_federates->load();
  const auto for_sinks = std::make_shared<Host>(Home::for_another_child(home), true);
  for_sinks->expect(types);
  abi::Catalog catalog;
  for (std::uint32_t position = 0; position < types.size(); ++position) {
    const bool is_sink = types[position].info.kind == abi::Kind::sink;
    const auto type =
        std::make_shared<ProxyType>(is_sink ? for_sinks : for_federates, position, types[position]);
    end_unused_versions_of(type);
    catalog.types.push_back(type);
  }
  return catalog;  // A host that no type refers to ends here.
}

bool has_ready_child(const abi::Type& type) {
  const auto* proxy = dynamic_cast<const ProxyType*>(&type);
  return proxy == nullptr || proxy->host().is_ready();
}

}  // namespace tw::module
