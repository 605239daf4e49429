#include "module/child/host.hpp"

#include "base/python_hooks.hpp"

namespace tw::module {

Host::Use::Use(Host& host) : host_(host), was_inside_(child_calls.is_inside.exchange(true)) {
  host_.mutex_.lock();
}

Host::Use::~Use() {
  host_.mutex_.unlock();
  child_calls.is_inside = was_inside_;
}

std::uint64_t Host::Use::start() {
  while (!host_.has_loaded_) {
    if (!host_.process_) host_.spawn();
    host_.finish_loading();
  }
  return host_.children_;
}

bool Host::Use::still_has(std::uint64_t child) const { return host_.has_loaded_ && host_.children_ == child; }

ByteView Host::Use::ask(ByteView request) {
  try {
    host_.process_->ask(request, host_.answer_);
  } catch (...) {
    host_.end();
    throw;
  }
  ByteView answer = host_.answer_;
  const auto outcome = take_one<Outcome>(answer);
  if (outcome == Outcome::done) return answer;
  if (outcome == Outcome::spoilt) host_.end();
  throw std::runtime_error(take_one<std::string>(answer));
}

std::vector<LoadedInfo> Host::load() {
  Use{*this}.start();
  return from_bytes<std::vector<LoadedInfo>>(types_);
}

void Host::spawn() {
  home_->before_top_level();
  Setup setup = home_->setup();
  setup.is_for_sinks = is_for_sinks_;
  process_.emplace(setup);
  ++children_;
}

void Host::finish_loading() {
  try {
    const Loaded loaded = process_->loaded();
    if (home_->reconsider(loaded)) return end();
    if (!loaded.failure.empty()) throw Error("{}", loaded.failure);
    if (types_.empty()) types_ = to_bytes(loaded.types);
    if (types_ != to_bytes(loaded.types))
      throw Error("its top level has made other types than before, so they depend on more than its files");
    home_->after_top_level();
    has_loaded_ = true;
  } catch (...) {
    end();
    throw;
  }
}

void Host::end() {
  has_loaded_ = false;
  process_.reset();
}

bool Host::is_ready() {
  wanted_at_ = std::chrono::steady_clock::now();
  if (has_loaded_) return true;
  const std::unique_lock lock{mutex_, std::try_to_lock};
  try {
    if (lock && !process_) spawn();
    return has_loaded_ || (lock && process_->has_answered());
  } catch (const std::exception&) {
    return true;  // The next call fails at once, and says why.
  }
}

void Host::end_if_unused(std::chrono::seconds lately) {
  const std::unique_lock lock{mutex_, std::try_to_lock};
  if (lock && instances_ == 0 && wanted_at_.load() + lately <= std::chrono::steady_clock::now()) end();
}

std::uint32_t Host::add_instance() {
  ++instances_;
  return instances_ever_++;
}

}  // namespace tw::module
