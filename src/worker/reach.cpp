#include "worker/reach.hpp"

#include "net/frame.hpp"

namespace tarn::worker {

void find_who_answers(net::Transport& transport, WhoAnswers request, Done<WhoAnswers::Reply> done) {
  constexpr auto kPatience = std::chrono::seconds(3);
  if (request.nodes.empty()) return done(WhoAnswers::Reply{});
  const auto replies = std::make_shared<std::pair<std::size_t, WhoAnswers::Reply>>();
  for (const NodeId node : request.nodes) {
    transport.call({{node}, net::kPing}, {.patience = kPatience, .timeout = kPatience},
                   [=, asked = request.nodes.size()](const Result<Buffer>& reply) {
                     auto& [count, answered] = *replies;
                     if (reply.code() != Code::kUnreachable) answered.push_back(node);
                     if (++count == asked) done(std::move(answered));
                   });
  }
}

}  // namespace tarn::worker
