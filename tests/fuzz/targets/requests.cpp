// A user's requests, served by whole nodes.
#include <spdlog/spdlog.h>

#include "fuzz/target.hpp"
#include "store/every_request.hpp"

namespace tarn::fuzz {
namespace {

using namespace std::chrono_literals;

// An input is the position of a real request, and bytes to send in place of its own. The cluster
// lasts for many inputs, since founding one takes far longer than serving a request.
class Cluster : public store::EveryRequest {
 public:
  Cluster() {
    spdlog::set_level(spdlog::level::off);
    found({0, 1, 2});
    caller_.emplace(connect());
    samples_ = record_every_request(*caller_);
  }

  Inputs seeds() const {
    Inputs inputs;
    for (const net::Request& request : samples_)
      inputs.push_back(static_cast<char>(inputs.size()) +
                       std::string(flatten(request.payload).text()));
    return inputs;
  }

  bool send(std::string_view input) {
    net::Request request = samples_[take_choice(input, samples_.size())];
    request.payload = {Buffer::copy_of(input)};
    const auto reply = world.await<Buffer>(
        [&](Done<Buffer> done) { caller_->process.call(request, {}, std::move(done)); }, 20ms);
    return reply.code() != Code::kInvalid;
  }

  // Whatever the nodes have logged, they must be able to replay.
  void restart() {
    world.run_for(5s);
    for (const catalog::Member& member : first.members) crash(member.id);
    for (const catalog::Member& member : first.members) start_node(member.id);
    world.run_for(5s);
    TARN_CHECK(servers.size() == first.members.size());
  }

 private:
  void TestBody() override {}

  std::optional<store::Caller> caller_;
  std::vector<net::Request> samples_;
};

bool run(std::string_view input) {
  constexpr int kInputsPerCluster = 500;
  static std::optional<Cluster> cluster;
  static int inputs = 0;
  if (inputs++ % kInputsPerCluster == 0) {
    if (cluster) cluster->restart();
    cluster.emplace();
  }
  return cluster->send(input);
}

}  // namespace

constinit const Target kRequests{"requests", run, [] { return Cluster().seeds(); }, 3'000};

}  // namespace tarn::fuzz
