#include "limits.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <system_error>
#include <thread>

#include "cases.hpp"

namespace kernels {
namespace {

constexpr std::size_t kPage = 4096;
constexpr std::size_t kChunk = 1 << 20;

struct alignas(kPage) Chunk {
  std::array<Word, kChunk / sizeof(Word)> words{};
};

template <class Result>
Result checked(Result result) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), "measuring a limit");
  return result;
}

struct Descriptor {
  explicit Descriptor(int opened) : number(checked(opened)) {}
  Descriptor(const Descriptor&) = delete;
  ~Descriptor() { close(number); }
  int number;
};

// Runs the two ends of a TCP connection over loopback.
void converse(const std::function<void(int)>& near, const std::function<void(int)>& far) {
  const Descriptor listener(socket(AF_INET, SOCK_STREAM, 0));
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* any = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof address;
  checked(bind(listener.number, any, size));
  checked(getsockname(listener.number, any, &size));
  checked(listen(listener.number, 1));
  const Descriptor client(socket(AF_INET, SOCK_STREAM, 0));
  checked(connect(client.number, any, size));
  const Descriptor server(accept(listener.number, nullptr, nullptr));
  const int yes = 1;
  for (const int end : {client.number, server.number})
    checked(setsockopt(end, IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes));
  const std::jthread other(far, server.number);
  near(client.number);
}

double median_seconds(int count, const std::function<void()>& action) {
  std::vector<double> times(count);
  for (double& time : times) time = seconds_for(action);
  std::ranges::sort(times);
  return times[count / 2];
}

int unnamed_file() { return open(scratch_folder().c_str(), O_TMPFILE | O_WRONLY | O_DIRECT, 0600); }

}  // namespace

double round_trip_seconds() {
  static const double kSeconds = [] {
    constexpr int kTrips = 2000;
    double seconds = 0;
    converse(
        [&](int end) {
          seconds = median_seconds(kTrips, [&] {
            char byte = 0;
            checked(send(end, &byte, 1, 0));
            checked(recv(end, &byte, 1, 0));
          });
        },
        [](int end) {
          char byte = 0;
          for (int trip = 0; trip < kTrips; ++trip)
            checked(send(end, &byte, checked(recv(end, &byte, 1, 0)), 0));
        });
    return seconds;
  }();
  return kSeconds;
}

double sync_seconds() {
  static const double kSeconds = [] {
    const Descriptor file(unnamed_file());
    const auto chunk = std::make_unique<Chunk>();
    return median_seconds(200, [&] {
      checked(pwrite(file.number, chunk.get(), kPage, 0));
      checked(fdatasync(file.number));
    });
  }();
  return kSeconds;
}

double network_bytes_per_second() {
  static constexpr int kChunks = 256;
  const auto repeat = [](auto transfer, int flags) {
    return [=](int end) {
      const auto chunk = std::make_unique<Chunk>();
      for (int k = 0; k < kChunks; ++k) checked(transfer(end, chunk.get(), kChunk, flags));
    };
  };
  static const double kSeconds = best_seconds_for(
      [&] { on_every_core([&](int) { converse(repeat(send, 0), repeat(recv, MSG_WAITALL)); }); });
  return static_cast<double>(kChunks * kChunk * nodes()) / kSeconds;
}

double disk_bytes_per_second() {
  static constexpr int kChunks = 128;
  static const double kSeconds = [] {
    const auto chunk = std::make_unique<Chunk>();
    for (std::size_t k = 0; k < chunk->words.size(); ++k) chunk->words[k] = scrambled(k);
    std::vector<std::unique_ptr<Descriptor>> files(nodes());
    for (auto& file : files) file = std::make_unique<Descriptor>(unnamed_file());
    return best_seconds_for([&] {
      on_every_core([&](int core) {
        for (int k = 0; k < kChunks; ++k)
          checked(pwrite(files[core]->number, chunk.get(), kChunk, static_cast<off_t>(k * kChunk)));
        checked(fdatasync(files[core]->number));
      });
    });
  }();
  return static_cast<double>(kChunks * kChunk * nodes()) / kSeconds;
}

}  // namespace kernels
