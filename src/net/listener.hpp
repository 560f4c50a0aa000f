// Accepts a node's incoming connections, and hands on those whose peers prove who they are.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "net/handshake.hpp"
#include "net/stream.hpp"
#include "net/weakly.hpp"

namespace tarn::net {

class Listener {
 public:
  Listener(EventLoop& loop, std::unique_ptr<Stream> socket, Credentials credentials,
           Admission admission, std::function<void(Connection)> on_admitted);

  std::uint16_t port() const;

 private:
  struct Stranger {
    Time arrived;
    std::shared_ptr<void> handshake;
  };

  void accept_waiting();
  bool make_room();
  void greet(std::unique_ptr<Stream> stream);

  EventLoop& loop_;
  std::unique_ptr<Stream> socket_;
  Credentials credentials_;
  Admission admission_;
  std::function<void(Connection)> on_admitted_;
  std::map<std::uint64_t, Stranger> strangers_;  // In order of arrival.
  std::uint64_t arrivals_ = 0;
  Lifetime lifetime_;
};

}  // namespace tarn::net
