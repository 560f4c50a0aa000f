#include <gmock/gmock.h>

#include "node/health/meters.hpp"
#include "simworld/world.hpp"

namespace tarn::health {
namespace {

using namespace std::chrono_literals;

constexpr double kUsual = 1e9;
constexpr double kDown = 0;
constexpr double kSilent = 1e-3;

// Echoes pass through the node's own link one after another, and then through their peer's.
class Links final : public net::Transport {
 public:
  explicit Links(Scheduler& loop) : loop_(loop) {}

  double own = kUsual;
  Duration delay{};
  std::size_t bytes_sent = 0;
  std::vector<double> peers = std::vector(4, kUsual);

  Scheduler& scheduler() override { return loop_; }
  void call(net::Request request, net::CallOptions options, Done<Buffer> done) override {
    const auto time_at = [&](double rate) {
      const auto bytes = static_cast<double>(2 * flatten(request.payload).size());
      return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(bytes / rate));
    };
    bytes_sent += flatten(request.payload).size();
    const double peer = peers.at(number(request.to.node));
    if (peer == kDown || peer == kSilent) {
      return loop_.after(peer == kDown ? 1ms : options.patience,
                         [done] { done(fault(Code::kUnreachable, "no answer")); });
    }
    own_is_free_ = std::max(own_is_free_, loop_.now()) + time_at(own);
    loop_.after(delay + std::max(own_is_free_ - loop_.now(), time_at(peer)),
                [done] { done(Buffer()); });
  }
  void call_each(std::vector<net::Request> /*requests*/, net::CallOptions /*options*/,
                 std::function<void(std::size_t, Result<Buffer>)> /*done*/) override {}
  void send(net::Request /*request*/) override {}
  void serve(net::Method /*method*/, net::Handler /*handler*/) override {}

 private:
  Scheduler& loop_;
  Time own_is_free_{};
};

class LinkMeterTest : public ::testing::Test {
 protected:
  // The lowest rate that it reports in this time, over the usual.
  double least_in(Duration time) {
    double least = 1;
    for (; time > 0s; time -= 250ms) {
      meter.tick({NodeId{0}, NodeId{1}, NodeId{2}, NodeId{3}}, false, kUsual,
                 carried += is_in_use ? 64 << 10 : 0);
      world.run_for(250ms);
      least = std::min(least, meter.rate().value_or(kUsual) / kUsual);
    }
    return least;
  }

  bool is_in_use = true;
  std::uint64_t carried = 0;
  sim::World world{1};
  Links links{world.start_client()};
  LinkMeter meter{links};
};

TEST_F(LinkMeterTest, BlamesItsOwnNodeForNoSlowOrDeadPeerWhileOneIsSound) {
  for (const double bad : {kUsual / 100, kDown, kSilent}) {
    links.peers = {bad, bad, bad, kUsual};
    EXPECT_GT(least_in(30s), 1.0 / 3) << bad;
  }
}

TEST_F(LinkMeterTest, NamesALatePeerOnlyWhileItsOwnLinkIsSound) {
  least_in(2s);
  links.peers[2] = 2e3;
  least_in(2s);
  ASSERT_EQ(meter.late_peers().size(), 1);
  EXPECT_EQ(meter.late_peers()[0].first, NodeId{2});
  links.own = 2e3;
  least_in(2s);
  EXPECT_TRUE(meter.late_peers().empty());
}

TEST_F(LinkMeterTest, ReportsNothingWhenAllPeersAreDown) {
  links.peers.assign(4, kDown);
  EXPECT_EQ(least_in(10s), 1);
  EXPECT_EQ(meter.rate(), std::nullopt);
}

TEST_F(LinkMeterTest, FindsItsOwnSlownessAndRecoveryThoughAPeerIsDown) {
  links.peers[0] = kDown;
  least_in(5s);
  links.own = kUsual / 10;
  EXPECT_LT(least_in(2s), 0.25);
  links.own = kUsual;
  least_in(2s);
  EXPECT_GT(least_in(5s), 1.0 / 3);
}

TEST_F(LinkMeterTest, KeepsTheRateOfAnIdleLinkWithoutLoadingItThoughAPeerIsSilent) {
  is_in_use = false;
  links.peers[0] = kSilent;
  least_in(5s);
  links.bytes_sent = 0;
  least_in(5min);
  EXPECT_EQ(links.bytes_sent, 0);
  EXPECT_GT(meter.rate().value_or(0), kUsual / 3);
}

TEST_F(LinkMeterTest, FindsALinkThatSlowedWhileIdleAsSoonAsItIsUsed) {
  is_in_use = false;
  least_in(5s);
  links.own = kUsual / 10;
  least_in(5s);
  is_in_use = true;
  EXPECT_LT(least_in(500ms), 0.25);
}

TEST_F(LinkMeterTest, FindsAnIdleLinkAtOnceIfItIsLateAndInTheEndIfItIsSlow) {
  is_in_use = false;
  least_in(5s);
  links.delay = 50ms;
  EXPECT_LT(least_in(1250ms), 0.25);
  links.delay = {};
  least_in(5s);
  EXPECT_GT(least_in(5s), 1.0 / 3);
  links.own = kUsual / 10;
  EXPECT_LT(least_in(10min), 0.25);
}

}  // namespace
}  // namespace tarn::health
