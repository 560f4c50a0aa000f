#include "worker/execute/incoming.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kUnexpectedBytes = std::size_t{1} << 20;

}  // namespace

Incoming::Incoming(std::shared_ptr<Launch> launch, const detail::Kernel& kernel,
                   std::uint32_t count, Buffer records, std::function<void(RunCalls::Reply)> reply)
    : launch_(std::move(launch)),
      kernel_(kernel),
      records_(std::move(records)),
      arrived_(launch_->host().loop.now()),
      reply_(std::move(reply)),
      offsets_(count) {
  for (const std::byte* next = records_.data(); calls_.size() < count;
       next = CallRecord(next).end())
    calls_.push_back(next);
  // The writes that came with the calls go back with their results.
  std::size_t expected = records_.size();
  for (const std::byte* call : calls_) expected += CallRecord(call).header.result_bytes;
  most_reply_bytes_ = std::min(kUnexpectedBytes + 2 * expected, kMaxPackedBytes);
}

Incoming::~Incoming() {
  launch_->host().backlog_ns -= expected_ns_;
  if (reply_) reply_({.given_up = launch_->why_over()});
}

void Incoming::expect(double body_ns) {
  expected_ns_ = static_cast<std::int64_t>(body_ns * static_cast<double>(offsets_.size()));
  launch_->host().backlog_ns += expected_ns_;
}

std::byte* Incoming::begin_result(std::uint32_t position, std::size_t size) {
  offsets_[position] = results_.size();
  return results_.begin({.size = static_cast<std::uint32_t>(size)});
}

void Incoming::decline(std::uint32_t position, std::size_t result_bytes) {
  offsets_[position] = results_.size();
  results_.begin(
      {.state = CallHeader::Verdict::kDeclined,
       .result_bytes = static_cast<std::uint32_t>(std::min(result_bytes, kMaxPackedBytes))});
  ended_bytes_ = results_.size();
}

bool Incoming::end(std::uint32_t position) {
  if (const auto failed = failures_.empty() ? failures_.end() : failures_.find(position);
      failed != failures_.end()) {
    const Failure& failure = failed->second;
    offsets_[position] = results_.size();
    std::byte* cause = results_.begin(
        {.state = failure.crashed ? CallHeader::Verdict::kCrashed : CallHeader::Verdict::kFailed,
         .reason = failure.reason,
         .size = static_cast<std::uint32_t>(failure.cause.size())});
    std::memcpy(cause, failure.cause.data(), failure.cause.size());
  }
  if (const std::size_t size = results_.size(); size > std::max(most_reply_bytes_, ended_bytes_)) {
    is_full_ = true;
    results_.cut_at(ended_bytes_);
    decline(position, size - ended_bytes_);
  }
  ended_bytes_ = results_.size();
  return ++ended_ == offsets_.size();
}

void Incoming::reply(const placement::Site& site, const RunCalls::Effects& effects) {
  const auto known = [](const placement::Average& average) {
    return average.measured() ? static_cast<float>(average.value()) : -1;
  };
  launch_->host().backlog_ns -= std::exchange(expected_ns_, 0);
  std::exchange(reply_, nullptr)({.load = launch_->load_since(arrived_),
                                  .body_ns = known(site.body_ns),
                                  .reads = known(site.reads),
                                  .offsets = offsets_,
                                  .records = results_.take(),
                                  .effects = effects});
}

void CallQueue::add(Incoming& batch) {
  for (std::uint32_t position = 0; position < batch.count(); ++position) {
    const CallHeader header = batch.call(position).header;
    std::vector<QueuedCall>& calls = by_block_[{header.slot, header.block}];
    if (calls.empty()) order_.emplace_back(header.slot, header.block);
    calls.push_back({&batch, position});
  }
}

std::optional<CallQueue::QueuedCall> CallQueue::take() {
  if (current_.empty()) {
    if (order_.empty()) return std::nullopt;
    current_ = std::move(by_block_.extract(order_.front()).mapped());
    order_.pop_front();
  }
  const QueuedCall call = current_.back();
  current_.pop_back();
  return call;
}

}  // namespace tarn::worker
