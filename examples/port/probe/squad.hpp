#pragma once

// Vehicles that share a thread. Each has its own socket, and sends one datagram in each tick.

#include <sys/epoll.h>

#include <deque>

#include "shape.hpp"
#include "socket.hpp"

namespace probe {

struct Counts {
  std::int64_t owed = 0;
  std::int64_t received = 0;
  std::int64_t on_time = 0;
  std::int64_t informed = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Counts, owed, received, on_time, informed)

class Squad {
 public:
  Squad(const Shape& shape, const Run& run) : shape_(shape), run_(run) {}

  [[nodiscard]] bool is_full() const { return members_.size() == 75; }

  void add(std::size_t vehicle) {
    Member& member = members_.emplace_back();
    member.readings = {vehicle, -1};
    member.leader = address_of(shape_.nodes[shape_.zones[shape_.vehicles[vehicle].zone].node], leaders_port);
    member.has.resize(run_.end / tick);
    epoll_event event{EPOLLIN, {.ptr = &member}};
    checked(epoll_ctl(poller_, EPOLL_CTL_ADD, member.socket.file(), &event), "epoll_ctl");
  }

  Counts drive() {
    ask_for_priority();
    std::vector<epoll_event> events(members_.size());
    run_.take_turns([&](Micros now) {
      for (Member& member : members_) {
        const std::int64_t number = (now + tick - shape_.vehicles[member.readings.vehicle].phase) / tick - 1;
        if (std::exchange(member.readings.number, number) < number)
          member.socket.send(member.readings, member.leader);
      }
      for (int i = epoll_wait(poller_, events.data(), static_cast<int>(events.size()), 0); i-- > 0;)
        listen(*static_cast<Member*>(events[i].data.ptr));
    });
    counts_.owed = std::ssize(members_) * (run_.end - warm_up) / tick;
    return counts_;
  }

 private:
  struct Member {
    Socket socket;
    sockaddr_in leader{};
    Readings readings;
    std::vector<bool> has;  // By the command's number.
  };

  void listen(Member& member) {
    const Micros age_of_first = run_.now() - shape_.vehicles[member.readings.vehicle].guard_phase;
    member.socket.drain<Commands, 4>([&](const Commands& commands, const sockaddr_in&, std::size_t) {
      for (const auto& [number, is_informed] : commands.latest) {
        if (!run_.measures(number) || member.has[number]) continue;
        member.has[number] = true;
        ++counts_.received;
        if (age_of_first - number * tick <= deadline) ++counts_.on_time;
        if (is_informed) ++counts_.informed;
      }
    });
  }

  const Shape& shape_;
  const Run& run_;
  int poller_ = checked(epoll_create1(0), "epoll_create1");
  std::deque<Member> members_;
  Counts counts_;
};

}  // namespace probe
