#include "worker/service/service.hpp"

#include <gtest/gtest.h>

#include "net/event_loop.hpp"
#include "store/catalog/protocol.hpp"

namespace tarn::worker {
namespace {

constexpr NodeId kSelf{0};
constexpr NodeId kOther{1};
constexpr std::uint64_t kWorkspace = 1;

// Gives the store's client a map, and lets the test send requests to the worker.
class Loopback : public net::Transport {
 public:
  explicit Loopback(Scheduler& loop) : loop_(loop) {}

  Scheduler& scheduler() override { return loop_; }
  void call(net::Request /*request*/, net::CallOptions /*options*/,
            Done<Buffer> /*done*/) override {}
  void call_each(std::vector<net::Request> /*requests*/, net::CallOptions /*options*/,
                 std::function<void(std::size_t, Result<Buffer>)> done) override {
    const catalog::GetMap::Reply reply{catalog::ClusterMap{.version = 1}};
    loop_.post([done, reply] { done(0, wire::encode_flat(reply)); });
  }
  void send(net::Request /*request*/) override {}
  void serve(net::Method method, net::Handler handler) override {
    handlers[method] = std::move(handler);
  }

  std::map<net::Method, net::Handler> handlers;

 private:
  Scheduler& loop_;
};

// A worker without threads, as its launches run nothing. Group 1 is at home on the other node.
class Requests : public ::testing::Test {
 protected:
  Requests() { host_.threads = 1; }  // Once the service has started none.

  template <class Message>
  Code ask(const Message& message) {
    std::optional<Code> code;
    network_.handlers.at(Message::kMethod)({}, wire::encode_flat(message),
                                           [&](const auto& reply) { code = reply.code(); });
    while (!code) loop_.run_one();
    return *code;
  }

  static StartLaunch launch(std::uint32_t number) {
    const catalog::LayoutSpec layout = *layout::plan({1, Distribution::block, {1, 1, 1, 16}}, 1, 1);
    const workspace::WorkspaceSpec spec{
        kWorkspace, {{.slot = 1, .type = ElementType::int64, .layout = layout}}, {{GroupId{0}, 0}}};
    return {.workspace = kWorkspace,
            .briefing = Briefing{spec, {{kSelf, kOther}}},
            .turn = {number},
            .slots = 2,
            .most_blocks = 1,
            .nodes = {kSelf}};
  }

  // Of one request of each kind that names a launch.
  std::vector<Code> answers_in(std::uint32_t number) {
    const LaunchRef ref{.workspace = kWorkspace, .number = number};
    return {ask(Gather{ref, 1}), ask(FetchBlock{ref, 1}), ask(Deliver{ref})};
  }

 private:
  workspace::Pager pager_{{}};
  net::EventLoop loop_;
  Loopback network_{loop_};
  store::Client store_{network_, {kSelf}, {}};
  workspace::BlockCache cache_{loop_, store_, pager_, 0};
  Host host_{{kSelf}, 0, loop_, network_, store_, cache_};
  Service service_{host_};
};

TEST_F(Requests, ForALaunchThatHasPassedAreRefused) {
  ASSERT_EQ(ask(launch(0)), Code::kOk);
  EXPECT_EQ(answers_in(0), std::vector(3, Code::kOk));
  ASSERT_EQ(ask(launch(1)), Code::kOk);
  EXPECT_EQ(answers_in(0), std::vector(3, Code::kBusy));
  EXPECT_EQ(answers_in(1), std::vector(3, Code::kOk));
  EXPECT_EQ(ask(launch(0)), Code::kBusy);
}

TEST_F(Requests, ToStartALaunchAreRefusedUnlessTheWorkerHasItsHomes) {
  StartLaunch unbriefed = launch(1);
  unbriefed.briefing.reset();
  EXPECT_EQ(ask(unbriefed), Code::kBusy);
  ASSERT_EQ(ask(launch(0)), Code::kOk);
  EXPECT_EQ(ask(unbriefed), Code::kOk);
}

}  // namespace
}  // namespace tarn::worker
