#include "worker/service/service.hpp"

#include "worker/service/lots.hpp"

namespace tarn::worker {

Service::Service(Host& host) : host_(host) {
  for (std::uint32_t k = 0; k < host.threads; ++k)
    executors_.push_back(std::make_unique<Executor>(host.idle_poll, host.sampler));
  host.find_overrun = [this](const Launch& launch) {
    Outcome all;
    for (const auto& executor : executors_) all.add({.overrun = executor->find_overrun(launch)});
    return all.overrun;
  };
  host.is_running = [this](const Launch& launch) {
    return std::ranges::any_of(executors_, [&](const auto& one) { return one->runs(launch); });
  };
  host.wake_threads = [this] {
    for (const auto& executor : executors_) executor->wake();
  };
  serve_launches(*this);
  serve_reads(*this);
  serve_shipped_work(*this);
  serve_writes(*this);
  serve_questions(*this);
  lots_ = std::make_unique<LotService>(*this);
  connect();
}

Service::~Service() = default;

void Service::connect() {
  connection_.reset();
  host_.store.connect([this](const Result<Nothing>& result) {
    connection_ = result.status();
    for (auto& then : std::exchange(awaiting_connection_, {})) when_connected(std::move(then));
    if (!result.ok()) host_.loop.after(std::chrono::milliseconds(100), [this] { connect(); });
  });
}

void Service::when_connected(std::function<void(const Status&)> then) {
  if (!connection_) return awaiting_connection_.push_back(std::move(then));
  then(connection_->ok() ? Status{} : fault(Code::kUnreachable, "{}", connection_->message));
}

}  // namespace tarn::worker
