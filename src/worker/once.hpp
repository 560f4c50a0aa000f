// Answers every copy of a request whose work must be done only once. The network repeats a request
// when it takes a relay for silent.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "base/status.hpp"

namespace tarn::worker {

// It lives on the loop's thread.
template <class Reply>
class Once {
 public:
  // For the first copy, gives what to call with the reply. For a later one, gives nothing.
  Done<Reply> admit(std::uint64_t id, Done<Reply> done) {
    std::shared_ptr<Request>& known = requests_[id];
    const bool is_first = known == nullptr;
    if (is_first) known = std::make_shared<Request>();
    known->reply ? done(*known->reply) : known->askers.push_back(std::move(done));
    if (!is_first) return nullptr;
    return [request = known](Result<Reply> reply) {
      if (!request->reply) request->answer(std::move(reply));
    };
  }

  // Answers those that are still under way, for good.
  void fail_all(const Status& status) {
    for (auto& [id, request] : requests_)
      if (!request->reply) request->answer(status);
  }

 private:
  struct Request {
    std::optional<Result<Reply>> reply;
    std::vector<Done<Reply>> askers;

    void answer(Result<Reply> result) {
      reply = std::move(result);
      for (const Done<Reply>& asker : std::exchange(askers, {})) asker(*reply);
    }
  };

  std::map<std::uint64_t, std::shared_ptr<Request>> requests_;
};

}  // namespace tarn::worker
