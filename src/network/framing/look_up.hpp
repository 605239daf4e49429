#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/address.hpp>
#include <functional>
#include <string>
#include <vector>

namespace tw::framing {

using HostAddresses = std::vector<boost::asio::ip::address>;
using OnLookedUp = std::function<void(boost::system::error_code, const HostAddresses&)>;

/// Asio's resolver takes all names in turn, so one whose look-up times out would hold up the others. Here
/// each has a thread of its own. A name that has been found before is answered at once, and looked up again
/// for the next time. Call it on the context's thread, where `done` runs later.
void look_up(boost::asio::io_context& io, const std::string& host, OnLookedUp done);

}  // namespace tw::framing
