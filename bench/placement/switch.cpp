// The test bed's network. It carries IP packets between network namespaces, with a delay between
// each pair and a rate for each host's link. It needs no more of the kernel than tun devices.
//
// Host K has the address 198.18.0.0 + K + 1, on the device "bed" that this makes in its namespace.
// A line "K MBIT US" on standard input sets a link's rate and a further delay on it, and the end of
// input ends the program.
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <deque>
#include <iostream>
#include <map>
#include <span>
#include <thread>
#include <vector>

#include "base/status.hpp"

namespace {

using Packet = std::vector<std::uint8_t>;

constexpr std::size_t kLargestPacket = 1 << 16;
constexpr std::size_t kMostPacketsHeld = 1 << 14;  // For each host. More are dropped.
constexpr std::size_t kHeaderBytes = 20;

std::int64_t now_ns() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

struct Host {
  int device = -1;
  int rack = 0;
  std::atomic<double> ns_per_byte = 0;
  std::atomic<std::int64_t> delay_ns = 0;
  std::atomic<std::int64_t> out_free_at = 0;
  std::atomic<std::int64_t> in_free_at = 0;

  // Books one direction of the link, and returns when the bytes will have crossed it.
  std::int64_t cross(std::atomic<std::int64_t>& free_at, std::size_t bytes) const {
    const auto takes = static_cast<std::int64_t>(static_cast<double>(bytes) * ns_per_byte);
    std::int64_t start = free_at;
    std::int64_t end = 0;
    do {
      end = std::max(start, now_ns()) + takes;
    } while (!free_at.compare_exchange_weak(start, end));
    return end + delay_ns;
  }
};

int open_device(const std::string& space) {
  const int handle = open(("/run/netns/" + space).c_str(), O_RDONLY);
  TARN_CHECK(handle >= 0 && setns(handle, CLONE_NEWNET) == 0);
  close(handle);
  const int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq request{.ifr_ifrn = {"bed"}};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  TARN_CHECK(device >= 0 && ioctl(device, TUNSETIFF, &request) == 0);
  return device;
}

// Carries what one host sends.
class Carrier {
 public:
  Carrier(std::span<Host> hosts, Host& sender, std::int64_t near_ns, std::int64_t far_ns)
      : hosts_(hosts), sender_(sender), near_ns_(near_ns), far_ns_(far_ns) {}

  [[noreturn]] void run() {
    prctl(PR_SET_TIMERSLACK, 1);
    while (true) {
      const bool received = receive();
      while (!held_.empty() && held_.begin()->first <= now_ns()) advance();
      if (!received) wait();
    }
  }

 private:
  struct Held {
    Packet packet;
    Host* receiver = nullptr;
    bool has_crossed = false;  // The receiver's link.
  };

  bool receive() {
    const ssize_t size = read(sender_.device, buffer_.data(), buffer_.size());
    if (size < static_cast<ssize_t>(kHeaderBytes)) return false;
    const std::size_t to = (buffer_[18] << 8 | buffer_[19]) - 1;
    if (buffer_[0] >> 4 != 4 || to >= hosts_.size() || held_.size() >= kMostPacketsHeld)
      return true;
    const std::int64_t arrives = sender_.cross(sender_.out_free_at, size) +
                                 (hosts_[to].rack == sender_.rack ? near_ns_ : far_ns_);
    held_.emplace(arrives, Held{{buffer_.begin(), buffer_.begin() + size}, &hosts_[to]});
    return true;
  }

  void advance() {
    auto next = held_.extract(held_.begin());
    auto& [packet, receiver, has_crossed] = next.mapped();
    if (std::exchange(has_crossed, true)) {
      std::ignore = write(receiver->device, packet.data(), packet.size());
      return;
    }
    next.key() = receiver->cross(receiver->in_free_at, packet.size());
    held_.insert(std::move(next));
  }

  void wait() const {
    constexpr std::int64_t kLongestNs = 999'999'999;
    const timespec limit{0, held_.empty() ? kLongestNs
                                          : std::clamp<std::int64_t>(
                                                held_.begin()->first - now_ns(), 0, kLongestNs)};
    pollfd device{sender_.device, POLLIN, 0};
    ppoll(&device, 1, &limit, nullptr);
  }

  std::span<Host> hosts_;
  Host& sender_;
  std::int64_t near_ns_;
  std::int64_t far_ns_;
  Packet buffer_ = Packet(kLargestPacket);
  std::multimap<std::int64_t, Held> held_;  // By when each is due.
};

}  // namespace

int main(int count, char** arguments) {
  if (count < 5 || count % 2 == 0) {
    fmt::print(stderr, "usage: bench-placement-switch NEAR_US FAR_US (NAMESPACE RACK)...\n");
    return 2;
  }
  std::vector<Host> hosts((count - 3) / 2);
  for (std::size_t k = 0; k < hosts.size(); ++k) {
    hosts[k].device = open_device(arguments[3 + 2 * k]);
    hosts[k].rack = std::atoi(arguments[4 + 2 * k]);
  }
  // The arguments are round trips.
  const std::int64_t near_ns = std::atol(arguments[1]) * 500;
  const std::int64_t far_ns = std::atol(arguments[2]) * 500;
  for (Host& host : hosts)
    std::thread([&, sender = &host] { Carrier(hosts, *sender, near_ns, far_ns).run(); }).detach();
  std::cout << "ready" << std::endl;
  std::size_t host = 0;
  for (double mbit = 0, delay_us = 0; std::cin >> host >> mbit >> delay_us;) {
    hosts.at(host).ns_per_byte = 8000 / mbit;
    hosts.at(host).delay_ns = static_cast<std::int64_t>(1000 * delay_us);
  }
  std::_Exit(0);
}
