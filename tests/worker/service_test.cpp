#include "worker/service/service.hpp"

#include <gtest/gtest.h>

#include "net/event_loop.hpp"
#include "store/catalog/protocol.hpp"
#include "worker/read_boxes.hpp"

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
class Epochs : public ::testing::Test {
 protected:
  Epochs() { host_.threads = 1; }  // Once the service has started none.

  template <class Message>
  Code ask(const Message& message) {
    std::optional<Code> code;
    network_.handlers.at(Message::kMethod)({}, wire::encode_flat(message),
                                           [&](const auto& reply) { code = reply.code(); });
    while (!code) loop_.run_one();
    return *code;
  }

  static StartLaunch launch(std::uint32_t number, const placement::HomeTable& homes) {
    const catalog::LayoutSpec layout = *layout::plan({1, Distribution::block, {1, 1, 1, 16}}, 1, 1);
    const workspace::WorkspaceSpec spec{
        kWorkspace, {{.slot = 1, .type = ElementType::int64, .layout = layout}}, {{GroupId{0}, 0}}};
    return {.workspace = kWorkspace,
            .epoch = homes.epoch,
            .briefing = Briefing{spec, homes},
            .turn = {number},
            .slots = 2,
            .most_blocks = 1,
            .nodes = {kSelf}};
  }

  // Of one request of each kind that names a launch, or comes after it.
  std::vector<Code> answers_in(std::uint32_t number, std::uint32_t epoch) {
    const LaunchRef ref{.workspace = kWorkspace, .number = number, .epoch = epoch};
    const LaunchRef after{.workspace = kWorkspace, .number = number + 1, .epoch = epoch};
    return {ask(Gather{ref, 1}), ask(FetchBlock{ref, 1}), ask(Deliver{ref}),
            ask(ReadBoxes{.after = after, .slot = 1}), ask(SaveStep{after})};
  }

  const std::vector<Code> served_ = std::vector(5, Code::kOk);
  const std::vector<Code> refused_ = std::vector(5, Code::kBusy);
  const placement::HomeTable first_{{kSelf, kOther}};
  const placement::HomeTable second_ = first_.with_moved(kOther, kSelf);

 private:
  workspace::Pager pager_{{}};
  net::EventLoop loop_;
  Loopback network_{loop_};
  store::Client store_{network_, {kSelf}, {}};
  workspace::BlockCache cache_{loop_, store_, pager_, 0};
  Host host_{{kSelf}, 0, loop_, network_, store_, cache_};
  Service service_{host_};
};

TEST_F(Epochs, RequestsThatWereAddressedByEarlierHomesAreRefused) {
  ASSERT_EQ(ask(launch(0, first_)), Code::kOk);
  EXPECT_EQ(answers_in(0, first_.epoch), served_);
  ASSERT_EQ(ask(launch(1, second_)), Code::kOk);
  EXPECT_EQ(answers_in(1, first_.epoch), refused_);
  EXPECT_EQ(answers_in(1, second_.epoch), served_);
  EXPECT_EQ(ask(launch(2, first_)), Code::kBusy);
}

TEST_F(Epochs, ALaunchIsRefusedUnlessTheWorkerHasItsHomes) {
  ASSERT_EQ(ask(launch(0, first_)), Code::kOk);
  StartLaunch next = launch(1, second_);
  next.briefing.reset();
  EXPECT_EQ(ask(next), Code::kBusy);
  next.epoch = first_.epoch;
  EXPECT_EQ(ask(next), Code::kOk);
}

// Workers hear of a stand-in at different times, and go on serving each other meanwhile.
TEST_F(Epochs, AStandInRaisesTheEpochOnceAndEndsTheOldOneWithItsLaunch) {
  StartLaunch message = launch(0, first_);
  ASSERT_EQ(ask(message), Code::kOk);
  message.stand_ins = {{kOther, kSelf}};
  for (int copy = 0; copy < 2; ++copy) ASSERT_EQ(ask(message), Code::kOk);
  EXPECT_EQ(answers_in(0, first_.epoch), served_);
  EXPECT_EQ(answers_in(0, second_.epoch), served_);

  StartLaunch next = launch(1, second_);
  next.briefing.reset();
  ASSERT_EQ(ask(next), Code::kOk);
  EXPECT_EQ(answers_in(1, first_.epoch), refused_);
}

}  // namespace
}  // namespace tarn::worker
