#include "order/payload_pool.hpp"

#include <utility>

namespace tw::order {

bool PayloadPool::turn_page(std::size_t wanted_bytes) {
  if (wanted_bytes > page_bytes / 4) return false;
  if (open_ != nullptr) std::exchange(open_, nullptr)->let_go();
  used_ = page_bytes;
  if (free_.empty()) {
    if (pages_.size() == most_pages_) return false;
    free_.reserve(most_pages_);  // So that letting go cannot fail.
    free_.push_back(pages_.emplace_back(std::make_unique<Page>(*this)).get());
  }
  open_ = free_.back();
  free_.pop_back();
  open_->holds = 1;
  used_ = 0;
  return true;
}

}  // namespace tw::order
