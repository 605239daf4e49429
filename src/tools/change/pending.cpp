#include "change/pending.hpp"

#include "change/agreement.hpp"

namespace tw::change {

void withdraw_from(const Order& order, const std::filesystem::path& folder, const std::string& node) {
  release_room(folder, order.id);
  const std::filesystem::path offered = folder / folder::offered_directory;
  storage::make_directory(offered);
  folder::write_file(offered / export_name(order), {});
  folder::store(offered / standing_name(order, order.position_of(node)), Standing{.has_withdrawn = true},
                order.id);
}

}  // namespace tw::change
