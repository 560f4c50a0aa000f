#include "worker/execute/calls.hpp"

#include "worker/execute/thread_scheduler.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kBatchCalls = 256;
constexpr std::size_t kBatchBytes = std::size_t{256} << 10;
constexpr double kBatchWorkNs = 4e6;
constexpr double kManyReads = 256;
constexpr std::size_t kLargestCallInWindow = 1024;
constexpr double kLongCallNs = 2000;
constexpr std::size_t kCallsPerFirstAnswer = 32;

// Of the calls that were made, whether or not their results were sent.
std::size_t mean_result_bytes(const RunCalls::Reply& reply) {
  std::size_t bytes = reply.records.size();
  std::size_t made = reply.offsets.size();
  for (const std::uint32_t offset : reply.offsets) {
    const CallHeader header = CallRecord(reply.records.data() + offset).header;
    bytes += header.result_bytes;
    made -= header.state == CallHeader::Verdict::kDeclined && header.result_bytes == 0 ? 1 : 0;
  }
  return bytes / std::max<std::size_t>(made, 1);
}

}  // namespace

std::byte* Calls::place_call(const detail::Kernel& kernel, const detail::Anchor& anchor,
                             std::size_t size, const void* return_address) {
  using CallPlace = RecordRunner::CallPlace;
  BodyFibers& fibers = thread_.fibers();
  fibers.check_may_wait();
  const View& view = fibers.checked_view(anchor.slot, anchor.index);
  fibers.check_size("a call's arguments", size);
  const BlockNumber block = view.array->layout.place_of(anchor.index).block;
  const CallPlace place =
      fibers.state().kind == FiberState::Kind::kRecords
          ? thread_.records().place_call(
                view, block, view.array->layout.shifted_place_of(anchor.index), return_address)
          : CallPlace::kAsUsual;

  const InRuntime in_runtime;
  if (is_carried_ = place == CallPlace::kCarried; is_carried_) {
    thread_.records().give_carried_result(result_);
    arguments_.resize(size);
    return arguments_.data();
  }
  CallSite& site = site_of(kernel, anchor.source, size);
  if (!thread_.ambient().may_move() || !fibers.may_suspend(size)) {
    count(site, {placement::Choice::Kind::kHere});
    thread_.meter().begin_call(*site.estimates);
    return nullptr;
  }
  if (place == CallPlace::kAsUsual) return choose(site, view, anchor, block, size);
  if (place == CallPlace::kFetching) {
    count(site, {placement::Choice::Kind::kFetch});
    thread_.meter().begin_fetching_call(*site.estimates, anchor, size);
    return nullptr;
  }
  count_at_block(site, {anchor.slot, block}, 1, thread_.records().count_as_own(1));
  shipping_ = nullptr;
  arguments_.resize(size);
  return arguments_.data();
}

void Calls::count_at_block(CallSite& site, const workspace::BlockKey& block, std::size_t count,
                           std::size_t own) {
  Launch& launch = thread_.launch();
  const bool is_home =
      thread_.reads().route(*launch.blocks().view(block.first), block.second).home ==
      launch.host().self.node;
  (is_home ? site.report.here : site.report.fetched) += own;
  (is_home ? site.report.shipped : site.report.shipped_to_copy) += count - own;
  site.report.bytes_shipped += (count - own) * exchange::RecordType{}.bytes();
  if (std::exchange(block_, block) != block && site.estimates->reads.measured())
    launch.exchange().part_bytes =
        static_cast<float>(site.estimates->reads.value() * site.estimates->bytes_per_read.value());
}

void Calls::note_staged(const detail::staged::CallSite& where, const workspace::BlockKey& block,
                        std::size_t count, std::size_t own, double ns) {
  CallSite& site = site_of(*where.kernel, {where.file, where.line}, where.size);
  CallMeter::note_batch(*site.estimates, count, ns);
  count_at_block(site, block, count, own);
}

std::byte* Calls::choose(CallSite& site, const View& view, const detail::Anchor& anchor,
                         BlockNumber block, std::size_t size) {
  const FiberState& fiber = thread_.fibers().state();
  if (fiber.kind == FiberState::Kind::kRows && fiber.depth == 0)
    thread_.scout().note_miss(view, block, true);
  Reads::Route& route = thread_.reads().route(view, block);
  const placement::Choice choice =
      thread_.model().choose(*site.estimates, route.use,
                             {.owner = route.home,
                              .block_key = key_of(*view.array, block),
                              .block_bytes = view.array->shape.bytes(),
                              .bytes = size,
                              .block_is_here = route.kept || view.find(block) != nullptr,
                              .blocks = view.array->layout.block_count(),
                              .is_left_over = thread_.scout().leaves_calls()});
  count(site, choice);
  const bool stays = choice.node == thread_.launch().host().self.node;
  const bool copies = choice.kind == placement::Choice::Kind::kCopy ||
                      choice.kind == placement::Choice::Kind::kShipToCopy;
  // A long call is queued even here, so that it runs with the others that name its block.
  const bool is_long = site.estimates->body_ns.measured() &&
                       site.estimates->body_ns.value() > kLongCallNs + static_cast<double>(size);
  if (choice.kind == placement::Choice::Kind::kFetch) {
    thread_.meter().begin_fetching_call(*site.estimates, anchor, size);
    return nullptr;
  }
  if (stays && (!is_long || thread_.launch().pieces() == nullptr)) {
    if (copies) thread_.reads().copy_when_read(view, block);
    thread_.meter().begin_call(*site.estimates);
    return nullptr;
  }

  CallBatch& batch = site.batches[choice.node];
  batch.site = &site;
  batch.node = choice.node;
  batch.is_urgent |= thread_.fibers().is_in_shipped_call();
  batch.load_ns += site.estimates->body_ns.value();
  thread_.model().assign(choice.node, site.estimates->body_ns.value());
  shipping_ = &batch;
  return batch.records.begin(
      {.copies = copies,
       .size = static_cast<std::uint32_t>(size),
       .slot = anchor.slot,
       .block = static_cast<std::uint32_t>(block),
       .result_bytes = static_cast<std::uint32_t>(site.estimates->result_bytes.value()),
       .iteration = thread_.fibers().iteration()});
}

const std::byte* Calls::ship_call() {
  if (std::exchange(is_carried_, false)) return result_.data();
  if (shipping_ == nullptr) return call_at_block();
  CallBatch& batch = *shipping_;
  std::optional<InRuntime> in_runtime(std::in_place);
  thread_.writes().export_to(batch.records);
  if (batch.fibers.count() + 1 >= kBatchCalls ||
      batch.records.size() + result_bytes(batch) >= kBatchBytes || batch.load_ns >= kBatchWorkNs)
    full_ = &batch;
  const std::size_t offset = batch.records.last();
  const CallRecord result(static_cast<const std::byte*>(
      thread_.fibers().suspend(batch.fibers, batch.records.size() - offset)));
  if (result.header.state == CallHeader::Verdict::kDeclined) [[unlikely]] {
    // The request is freed while the call is suspended.
    const CallRecord sent(thread_.replies().request_answered().data() + offset);
    in_runtime.reset();
    return call_from_copy(*batch.site, {sent.bytes, sent.header.size});
  }
  if (result.header.state != CallHeader::Verdict::kOk) [[unlikely]]
    thread_.fibers().refuse({reinterpret_cast<const char*>(result.bytes), result.header.size},
                            result.header.state == CallHeader::Verdict::kCrashed,
                            result.header.reason);
  thread_.writes().drop_unlogged();
  thread_.writes().import_from(result);
  in_runtime.reset();
  if (result.header.math_error != 0) errno = result.header.math_error;
  return result.bytes;
}

// The call is copied, because others are packed in its place while it is suspended.
const std::byte* Calls::call_at_block() {
  const std::optional<RecordRunner::CallMark> mark = thread_.records().take_mark();
  const std::size_t size = arguments_.size();
  const std::byte* result = nullptr;
  if (size <= kLargestCallInWindow) {
    auto* const call = static_cast<std::byte*>(alloca(size));
    std::memcpy(call, arguments_.data(), size);
    result = call_here(*last_site_, call, block_);
  } else {
    result = call_from_copy(*last_site_, arguments_);
  }
  if (mark && thread_.fibers().state().kind == FiberState::Kind::kRecords)
    thread_.records().note_result(*mark, {result, result_size_});
  return result;
}

const std::byte* Calls::call_from_copy(const CallSite& site, Bytes call) {
  const std::vector copy(call.begin(), call.end());
  return call_here(site, copy.data(), std::nullopt);
}

const std::byte* Calls::call_here(const CallSite& site, const std::byte* call,
                                  std::optional<workspace::BlockKey> block) {
  thread_.meter().begin_call(*site.estimates, false);
  try {
    if (!block || !thread_.windows().try_call(*site.kernel, *block, call)) site.kernel->call(call);
  } catch (...) {
    thread_.meter().end_call();
    thread_.fibers().fail_with_current_exception();
    throw;
  }
  thread_.meter().end_call();
  return result_.data();
}

std::byte* Calls::result_space(std::size_t size) {
  thread_.fibers().check_size("a call's results", size);
  const FiberState& fiber = thread_.fibers().state();
  if (fiber.kind == FiberState::Kind::kCall && fiber.depth == 1)
    return fiber.batch->begin_result(fiber.position, size);
  if (result_.size() < size) {
    const InRuntime in_runtime;
    result_.resize(size);
  }
  result_size_ = size;
  return result_.data();
}

bool Calls::read_much() const {
  return shipping_ == nullptr && last_site_ != nullptr && last_site_->estimates->reads.measured() &&
         last_site_->estimates->reads.value() >= kManyReads;
}

Calls::CallSite& Calls::site_of(const detail::Kernel& kernel, const detail::SourceLine& source,
                                std::size_t size) {
  const int size_class = placement::size_class(size);
  if (last_site_ != nullptr && last_site_->kernel == &kernel &&
      last_site_->size_class == size_class)
    return *last_site_;
  CallSite& site = sites_[{&kernel, size_class}];
  if (site.kernel == nullptr)
    site = {&kernel, size_class, address_of(kernel), source,
            &thread_.executor().site(kernel, size)};
  last_site_ = &site;
  return site;
}

void Calls::count(CallSite& site, const placement::Choice& choice) {
  SiteReport& report = site.report;
  ++(choice.kind == placement::Choice::Kind::kHere         ? report.here
     : choice.kind == placement::Choice::Kind::kShip       ? report.shipped
     : choice.kind == placement::Choice::Kind::kShipToCopy ? report.shipped_to_copy
                                                           : report.fetched);
  report.priced += choice.reasons.ship_ns > 0 ? 1 : 0;
  report.owner_hot += choice.reasons.is_owner_hot ? 1 : 0;
  report.link_bound += choice.reasons.is_link_bound ? 1 : 0;
  report.ship_ns += choice.reasons.ship_ns;
  report.fetch_ns += choice.reasons.fetch_ns;
}

void Calls::begin_slice() {
  const Launch& launch = thread_.launch();
  thread_.model().observe(launch.pieces() != nullptr ? launch.pieces()->progress() : 0.5,
                          static_cast<double>(launch.host().backlog_ns));
}

bool Calls::has_enough_under_way() const {
  if (last_site_ == nullptr) return false;
  // Until a site has shown what it reads, its calls start slowly.
  if (!last_site_->estimates->reads.measured() &&
      thread_.fibers().suspended() >= kCallsPerFirstAnswer * (thread_.replies().answers() + 1))
    return true;
  if (!thread_.model().has_enough_under_way(*last_site_->estimates)) return false;
  thread_.launch().exchange().awaits_calls = true;
  return true;
}

std::size_t Calls::result_bytes(const CallBatch& batch) {
  return batch.fibers.count() *
         static_cast<std::size_t>(batch.site->estimates->result_bytes.value());
}

// While iterations are held back, each reply lets a few start. Their calls wait for company, unless
// the node would run out of work, or batches would shrink to single calls.
bool Calls::send_all() {
  const bool more_will_come = !thread_.cursor().is_exhausted();
  bool sent = false;
  for (auto& [kernel, site] : sites_) {
    for (auto& [node, batch] : site.batches) {
      if (batch.fibers.count() == 0 || (more_will_come && batch.requests > 0 && !batch.is_urgent))
        continue;
      send(batch);
      sent = true;
    }
  }
  return sent;
}

void Calls::send(CallBatch& batch) {
  const std::size_t reply_bytes = result_bytes(batch);
  ++batch.requests;
  const bool is_nested = std::exchange(batch.is_urgent, false);
  const RunCalls calls{thread_.launch().ref(), thread_.launch().host().self.node,
                       batch.site->address,    static_cast<std::uint32_t>(batch.fibers.count()),
                       batch.records.take(),   known_[{batch.node, is_nested}]};
  thread_.replies().request<RunCalls>(
      batch.node, calls,
      {std::move(batch.fibers), std::exchange(batch.load_ns, 0), calls.records.size(), reply_bytes},
      [this, &batch, is_nested, estimates = batch.site->estimates,
       sent = calls.records](RunCalls::Reply& reply) {
        --batch.requests;
        if (batch.node != thread_.launch().host().self.node)
          batch.site->report.bytes_shipped += sent.size() + reply.records.size();
        if (reply.given_up) {
          thread_.launch().report(std::move(*reply.given_up));
          return Answers{};
        }
        diagnostics::add_output(reply.output);
        note_effects(reply.effects);
        if (reply.body_ns >= 0) estimates->body_ns.add(reply.body_ns);
        if (reply.reads >= 0) estimates->reads.add(reply.reads);
        estimates->result_bytes.add(static_cast<double>(mean_result_bytes(reply)));
        for (const workspace::BlockKey& key : reply.read) thread_.reads().note(key, is_nested);
        thread_.launch().read_log().files()->add(std::move(reply.files));
        known_[{batch.node, is_nested}] = reply.known;
        return Answers{.values = std::move(reply.records),
                       .offsets = std::move(reply.offsets),
                       .request = sent};
      });
}

// They go on to whoever has shipped a call here, which may have made the call that had them.
void Calls::note_effects(const RunCalls::Effects& more) {
  effects_.made_time.add(more.made_time);
  effects_.raised_flags |= more.raised_flags;
  effects_.has_leftover |= more.has_leftover;
  thread_.outcome().made_time.add(more.made_time);
  thread_.outcome().raised_flags |= more.raised_flags;
  if (more.has_leftover) thread_.sealer().spoil();
}

void Calls::report(Outcome& outcome) {
  for (auto& [key, site] : sites_) {
    SiteReport report = std::exchange(site.report, {});
    report.body_ns = site.estimates->body_ns.value() * static_cast<double>(report.calls());
    report.reads = site.estimates->reads.value() * static_cast<double>(report.calls());
    std::string name = fmt::format("{}:{}", site.source.file, site.source.line);
    if (site.size_class > 0)
      name += fmt::format(", from {} bytes of arguments", placement::least_size(site.size_class));
    outcome.sites[name].add(report);
  }
}

}  // namespace tarn::worker
