#include "caller/loops/health_watch.hpp"

#include "node/health/protocol.hpp"
#include "store/catalog/placement.hpp"

namespace tarn::loops {
namespace {

using namespace std::chrono_literals;

// A limit would keep an idle program's timer running. A lost node's connection breaks in the end.
constexpr net::CallOptions kAwaitNews{.patience = Duration::max()};
constexpr Duration kPauseAfterFailedAsk = 1s;

}  // namespace

HealthWatch::HealthWatch(Connection& connection,
                         std::function<void(const placement::Health&)> on_change)
    : connection_(connection), on_change_(std::move(on_change)) {
  for (std::size_t replica = 0; replica < catalog::kReplicas; ++replica)
    connection.loop().post([this, replica] { await_news(replica); });
}

std::shared_ptr<const placement::Health> HealthWatch::view() const {
  const std::lock_guard lock(mutex_);
  return view_;
}

void HealthWatch::take(const placement::Health& news) {
  const std::lock_guard lock(mutex_);
  view_ = std::make_shared<placement::Health>(news);
}

void HealthWatch::await_news(std::size_t replica) {
  const auto map = connection_.map();
  net::call(connection_.transport(), {map->catalog[replica % map->catalog.size()]},
            health::AwaitHealth{view()->version}, kAwaitNews,
            [this, replica](const Result<placement::Health>& news) {
              if (news.ok() && news->version > view()->version) {
                take(*news);
                connection_.transport().set_avoided(news->set_aside());
                on_change_(*news);
              }
              connection_.loop().after(news.ok() ? Duration{} : kPauseAfterFailedAsk,
                                       [this, replica] { await_news(replica); });
            });
}

}  // namespace tarn::loops
