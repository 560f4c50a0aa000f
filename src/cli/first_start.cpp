#include "cli/first_start.hpp"

#include "cli/survey.hpp"
#include "net/config/order.hpp"

namespace tarn::cli {

Status deliver_order(Connection& connection) {
  using namespace std::chrono_literals;
  const config::Order order(connection.cluster_file(), connection.cluster().id);
  if (!connection.user().empty() || !order.exists()) return {};
  const Scheduler& clock = connection.transport().scheduler();
  const Time deadline = clock.now() + 10s;
  server::OrderFounding request;
  for (; clock.now() < deadline; connection.sleep(50ms)) {
    const auto replies = connection.ask_each(connection.node_ids(), request);
    const auto is_founded = [](const auto& reply) {
      return reply.second.ok() && reply.second->is_founded;
    };
    if (std::ranges::any_of(replies, is_founded)) {
      order.discard();
      break;
    }
    if (!std::ranges::all_of(replies, [](const auto& reply) { return reply.second.ok(); }))
      return {};
    request.founding = replies.begin()->second->proposed;
    if (!request.founding) continue;
    const Status used = order.use_for(number(*request.founding));
    if (!used.ok()) return used.code == Code::kNotFound ? Status{} : used;
  }
  for (; request.founding && clock.now() < deadline; connection.sleep(50ms)) {
    const auto state = survey(connection);
    if (!state.ok() || describe_outage(*state).empty()) break;
  }
  return {};
}

}  // namespace tarn::cli
