#include "simworld/process.hpp"

#include "simworld/world.hpp"

namespace tarn::sim {

using namespace std::chrono_literals;

namespace {

constexpr std::chrono::seconds kWorldBegins{1'800'000'000};
constexpr int kChecksPerPatience = 4;

}  // namespace

Process::Process(World& world, Site site, net::Caller identity)
    : world_(world),
      site_(site),
      identity_(std::move(identity)),
      steady_offset_(world.random().between(1h, 1000h)) {}

void Process::crash() {
  alive_ = false;
  world_.timeline().drop(owner_);
  std::exchange(calls_, {});
  std::exchange(handlers_, {});
  while (!objects_.empty()) objects_.pop_back();
}

void Process::resume() { world_.timeline().resume(owner_); }

void Process::jump_steady_clock(Duration forward) {
  steady_offset_ += forward;
  world_.timeline().hasten(owner_, forward);
}

Time Process::now() const { return Time(world_.now() + steady_offset_); }

std::uint32_t Process::unix_seconds() const {
  return static_cast<std::uint32_t>((kWorldBegins + wall_offset_ + world_.now()) / 1s);
}

std::uint64_t Process::random() { return world_.random().next(); }

void Process::after(Duration delay, Task task) {
  if (alive_) world_.timeline().add(delay, std::move(task), &owner_);
}

void Process::offload(Task work, Task then) {
  const Duration slowness =
      slowness_ == Duration{} ? slowness_ : world_.random().between(0s, slowness_);
  after(world_.random().delay(world_.offload_delay) + slowness,
        [this, work = std::move(work), then = std::move(then)]() mutable {
          work();
          after(world_.random().delay(world_.offload_delay / 4), std::move(then));
        });
}

void Process::call(net::Request request, net::CallOptions options, Done<Buffer> done) {
  if (!alive_) return;
  const std::uint64_t call = ++last_call_;
  const auto exchange = std::make_shared<Exchange>(Exchange{call});
  calls_.emplace(call, Call{request.to.node, options, now(), exchange, std::move(done)});
  transmit(request, exchange);
  after(options.patience / kChecksPerPatience, [this, call] { watch(call); });
  if (options.timeout != Duration{}) after(options.timeout, [this, call] { give_up(call); });
}

void Process::call_each(std::vector<net::Request> requests, net::CallOptions options,
                        std::function<void(std::size_t, Result<Buffer>)> done) {
  const auto shared = std::make_shared<decltype(done)>(std::move(done));
  for (std::size_t i = 0; i < requests.size(); ++i) {
    call(std::move(requests[i]), options,
         [shared, i](Result<Buffer> answer) { (*shared)(i, std::move(answer)); });
  }
}

void Process::send(net::Request request) {
  if (alive_) transmit(request, std::make_shared<Exchange>());
}

bool Process::avoids(NodeId node) const { return world_.avoided.contains(node); }

void Process::serve(net::Method method, net::Handler handler) {
  if (alive_) handlers_[method] = std::move(handler);
}

void Process::transmit(const net::Request& request, const std::shared_ptr<Exchange>& exchange) {
  if (world_.on_request) world_.on_request(*this, request);
  Random& random = world_.random();
  Process* const node = world_.node(request.to.node);
  const auto delays = world_.network().fate(random, site_, site_of(request.to.node), request.lane);
  for (const Duration delay : delays) {
    if (node != nullptr) {
      node->after(delay,
                  [this, node, request, exchange] { node->handle(*this, request, exchange); });
    }
  }
  // A refused or broken connection is sometimes noticed at once, and sometimes only by silence.
  if (exchange->call != 0 && (node == nullptr || delays.empty()) && random.chance(0.5)) {
    after(random.delay(4 * world_.network().latency),
          [this, call = exchange->call] { give_up(call); });
  }
}

void Process::handle(Process& caller, const net::Request& request,
                     std::shared_ptr<Exchange> exchange) {
  net::Responder respond = [this, &caller, lane = request.lane,
                            exchange = std::move(exchange)](Result<Payload> answer) mutable {
    // A responder that is kept after it has answered no longer keeps the call alive.
    const auto answered = std::exchange(exchange, nullptr);
    TARN_CHECK(answered != nullptr);
    reply(caller, lane, answered,
          answer.ok() ? Result<Buffer>(flatten(*answer)) : Result<Buffer>(answer.status()));
  };
  if (request.to.program != ProgramId{}) {
    return respond(fault(Code::kNoWorker, "simulated nodes have no workers"));
  }
  const auto handler = handlers_.find(request.method);
  if (handler == handlers_.end()) {
    return respond(fault(Code::kInvalid, "nothing serves method {}", request.method));
  }
  handler->second(caller.identity_, flatten(request.payload), std::move(respond));
}

void Process::reply(Process& caller, net::Lane lane, const std::shared_ptr<Exchange>& exchange,
                    const Result<Buffer>& answer) {
  if (!alive_ || exchange->call == 0) return;
  const auto delays = world_.network().fate(world_.random(), site_, caller.site_, lane);
  if (!delays.empty()) {
    caller.after(delays[0], [&caller, exchange, answer] { caller.finish(exchange->call, answer); });
  } else {
    // Copies of the responder may outlive the answer, so the loss is marked outright.
    const auto call = caller.calls_.find(exchange->call);
    if (call != caller.calls_.end()) call->second.exchange.reset();
  }
}

bool Process::hears_from(NodeId node) const {
  const Process* const process = world_.node(node);
  const Network& network = world_.network();
  return process != nullptr && !process->paused() && network.passes(site_, process->site_) &&
         network.passes(process->site_, site_);
}

void Process::watch(std::uint64_t call) {
  const auto found = calls_.find(call);
  if (found == calls_.end()) return;
  Call& state = found->second;
  if (!state.exchange.expired() && hears_from(state.to)) state.last_heard = now();
  if (now() - state.last_heard >= state.options.patience) return give_up(call);
  after(state.options.patience / kChecksPerPatience + 1ns, [this, call] { watch(call); });
}

void Process::give_up(std::uint64_t call) {
  const auto found = calls_.find(call);
  if (found == calls_.end()) return;
  finish(call, fault(Code::kUnreachable, "node {} is not answering", number(found->second.to)));
}

void Process::finish(std::uint64_t call, Result<Buffer> answer) {
  auto entry = calls_.extract(call);
  if (entry) entry.mapped().done(std::move(answer));
}

}  // namespace tarn::sim
