// Calls and messages between clients, nodes and workers. Sockets and the simulator both provide it.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/buffer.hpp"
#include "base/ids.hpp"
#include "base/scheduler.hpp"
#include "base/status.hpp"

namespace tarn::net {

// A node, or one program's worker on it. Clients have no address: they only call.
struct Address {
  NodeId node{};
  ProgramId program{};  // 0 for the node itself.
  TARN_FIELDS(node, program)

  auto operator<=>(const Address&) const = default;
};

// Each part numbers its methods within its own hundred: net 0, replication 100, blobs 200,
// blocks 300, catalog 400, node 500, worker 600.
using Method = std::uint16_t;

// Control traffic never queues behind bulk traffic. Between nodes, neither queues behind large
// saves, which are bulk traffic elsewhere. Order is kept within no lane.
enum class Lane : std::uint8_t { kControl, kBulk, kSaves };

// Who sent a request, as authenticated by the first node that it reached.
struct Caller {
  enum class Role : std::uint8_t { kClient, kWorker, kNode };
  Role role = Role::kClient;
  std::string user;          // Empty for nodes, and for the operator's key.
  Address address;           // Not set for clients.
  std::uint64_t client = 0;  // Only for clients: random, and the same on all of one's connections.
  TARN_FIELDS(role, user, address, client)
};

struct CallOptions {
  // The call fails with kUnreachable once its destination has been silent for this long. One that
  // is alive but slow to answer is not silent, so a call may run for hours.
  Duration patience = std::chrono::milliseconds(1000);
  // If not zero, the call also fails with kUnreachable this long after it was made.
  Duration timeout{};
};

struct Request {
  Address to;
  Method method = 0;
  Lane lane = Lane::kControl;
  Payload payload;
};

// Call at most once, on the loop, now or later.
using Responder = std::function<void(Result<Payload>)>;
using Handler = std::function<void(const Caller&, Buffer, Responder)>;

// All members are called on the scheduler's loop, and no callback runs before its call returns.
// A request may be lost, delayed, reordered or duplicated.
class Transport {
 public:
  virtual ~Transport() = default;

  virtual Scheduler& scheduler() = 0;

  // Fails with the handler's fault, kUnreachable, kNoWorker or kDenied.
  virtual void call(Request request, CallOptions options, Done<Buffer> done) = 0;

  // Makes many calls. Beyond 32 nodes they go down a tree and replies are gathered on the way up,
  // so the caller handles at most 32 messages. Requests that share their buffers are sent once to
  // each branch. `done` is called once for each request, with its position.
  virtual void call_each(std::vector<Request> requests, CallOptions options,
                         std::function<void(std::size_t, Result<Buffer>)> done) = 0;

  // Sends with no reply. The message is dropped if the destination is down or far behind.
  virtual void send(Request request) = 0;

  virtual void serve(Method method, Handler handler) = 0;

  // Whether the node is so slow that any other should be used where there is a choice. This is only
  // a hint, which may differ between processes, and it stops no message.
  virtual bool avoids(NodeId /*node*/) const { return false; }

  // Whether to stop repeating a call that has failed for so long. Any thread may ask.
  virtual bool is_time_to_give_up(Duration spent, Duration deadline) const {
    return spent >= deadline;
  }
};

// A message type gives its kMethod, its kLane and, unless it is one-way, its Reply.

template <class Message>
Request request(Address to, const Message& message) {
  return {to, Message::kMethod, Message::kLane, wire::encode(message)};
}

template <class Reply>
Result<Reply> parse(Result<Buffer> bytes) {
  if (!bytes.ok()) return bytes.status();
  auto reply = wire::decode<Reply>(std::move(*bytes));
  if (!reply) return fault(Code::kInvalid, "received a malformed message");
  return std::move(*reply);
}

template <class Message>
void call(Transport& transport, Address to, const Message& message, CallOptions options,
          Done<typename Message::Reply> done) {
  transport.call(request(to, message), options, [done = std::move(done)](Result<Buffer> bytes) {
    done(parse<typename Message::Reply>(std::move(bytes)));
  });
}

// `handler(caller, message, done)` answers by calling `done`.
template <class Message, class Function>
void serve(Transport& transport, Function handler) {
  using Reply = typename Message::Reply;
  transport.serve(Message::kMethod,
                  [handler](const Caller& caller, Buffer bytes, Responder respond) {
                    auto message = parse<Message>(std::move(bytes));
                    if (!message.ok()) return respond(message.status());
                    handler(caller, std::move(*message),
                            Done<Reply>([respond = std::move(respond)](Result<Reply> reply) {
                              reply.ok() ? respond(wire::encode(*reply)) : respond(reply.status());
                            }));
                  });
}

// `handler(caller, message)` takes one-way messages.
template <class Message, class Function>
void receive(Transport& transport, Function handler) {
  transport.serve(Message::kMethod,
                  [handler](const Caller& caller, Buffer bytes, const Responder&) {
                    if (auto message = wire::decode<Message>(std::move(bytes)))
                      handler(caller, std::move(*message));
                  });
}

}  // namespace tarn::net
