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
      request->reply = std::move(reply);
      for (const Done<Reply>& asker : std::exchange(request->askers, {})) asker(*request->reply);
    };
  }

  // For a request whose sender has had the reply, and so ignores those to later copies.
  void forget_reply(std::uint64_t id) {
    if (const auto known = requests_.find(id); known != requests_.end())
      known->second->reply = fault(Code::kBusy, "it was answered before");
  }

 private:
  struct Request {
    std::optional<Result<Reply>> reply;
    std::vector<Done<Reply>> askers;
  };

  std::map<std::uint64_t, std::shared_ptr<Request>> requests_;
};

}  // namespace tarn::worker
