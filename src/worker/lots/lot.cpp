#include "worker/lots/lot.hpp"

#include "worker/save.hpp"
#include "worker/service/service.hpp"

namespace tarn::worker {

using workspace::BlockKey;

namespace {

// A loop that reads more would have every lot read the same blocks, and so should ship iterations.
constexpr std::int64_t kMostBytesReadPerIteration = 512;
constexpr std::int64_t kBytesReadByAnyLot = std::int64_t{16} << 20;
// It may be waiting for a global that an earlier iteration sets, which only homes can find out.
constexpr Duration kLongestIteration = std::chrono::seconds(4);

std::uint64_t next_workspace = std::uint64_t{1} << 63;  // The caller's are lower.

// Such effects depend on the order of iterations, or can't be taken back from a try that loses.
bool has_left_traces(const Outcome& outcome) {
  return outcome.failure || outcome.needs_new_workers || !outcome.output.empty() ||
         !outcome.files.empty() || outcome.made_time.iteration >= 0 ||
         (outcome.overrun && Duration(outcome.overrun->ns) > kLongestIteration);
}

bool is_scattered(const placement::LoadReport& report) {
  return !report.forecast.empty() ||
         std::ranges::any_of(report.workers, &placement::WorkerLoad::awaits_sweep);
}

}  // namespace

Lot::Lot(Service& service, std::shared_ptr<LotInputs> inputs, const RunLot& order,
         std::function<void(Receipt)> done)
    : service_(service), inputs_(std::move(inputs)), try_(order.lot_try), done_(std::move(done)) {
  const workspace::LotCut cut = inputs_->pass().output.cut;
  const NodeId self = service.host().self.node;
  starts_ = {{NodeId{number(self) + 1}},
             {{cut.group_of(loop().layout, order.lot), {self, cut.slices_of(order.lot)}}}};
}

void Lot::start(Task make_way) {
  make_way_ = std::move(make_way);
  if (is_over_) return this->make_way();
  const NodeId self = service_.host().self.node;
  const layout::Layout layout(loop().layout);
  for (const detail::Stretch& stretch : starts_.blocks_on(self, layout)) {
    for (Index k = 0; k < stretch.count; ++k) blocks_.add(layout.block_at(stretch.at(k)));
    receipt_.blocks += stretch.count;
  }
  if (blocks_.empty()) return end({});
  bytes_to_read_ = kBytesReadByAnyLot + kMostBytesReadPerIteration * layout.block_elements() *
                                            static_cast<std::int64_t>(receipt_.blocks);

  StartLaunch message = inputs_->pass().launch;
  Briefing briefing{std::move(message.briefing->spec), {.main = {self}}};
  message.briefing.reset();
  message.workspace = briefing.spec.id = id_ = next_workspace++;
  message.turn = {};
  message.nodes = {self};
  OpenWorkspaces& workspaces = service_.workspaces();
  workspaces.open(id_)->workspace =
      workspaces.make_workspace(std::move(briefing), shared_from_this());
  start_launch(service_, std::move(message), std::bind_front(&Lot::hear, shared_from_this()));
}

// It goes on in a task of its own, as the launch is in the middle of answering.
void Lot::hear(Result<Outcome> reply) {
  service_.host().loop.post([this, self = shared_from_this(), reply = std::move(reply)]() mutable {
    if (is_over_) return;
    receipt_.is_unfit = bytes_to_read_ < 0;
    if (!reply.ok() || receipt_.is_unfit) return end(reply.status());
    Outcome& outcome = receipt_.outcome = std::move(*reply);
    const placement::LoadReport load = std::exchange(outcome.load_report, {});
    if (!outcome.status.ok()) return end({});
    receipt_.is_unfit = has_left_traces(outcome) || is_scattered(load);
    if (receipt_.is_unfit) return end({});
    if (std::ranges::any_of(load.workers, &placement::WorkerLoad::is_busy)) {
      return service_.workspaces().open(id_)->launches.front()->loop_side().reporter.ask(
          Overrun::kBetweenLooks, std::bind_front(&Lot::hear, self));
    }
    make_way();
    receipt_.is_unfit = !has_written_only_own_blocks();
    receipt_.is_unfit ? end({}) : upload();
  });
}

bool Lot::has_written_only_own_blocks() {
  const blocks::BlockSets overwritten = std::exchange(receipt_.outcome.overwritten, {});
  for (const workspace::ArraySpec& array : inputs_->snapshot().spec().arrays) {
    if (!receipt_.outcome.arrays_written.contains(array.id)) continue;
    const auto whole = overwritten.find(array.id);
    if (array.is_transient() || array.layout != loop().layout || whole == overwritten.end() ||
        whole->second.runs() != blocks_.runs())
      return false;
    receipt_.written.push_back(array.slot);
  }
  std::ranges::sort(receipt_.written);
  const std::lock_guard lock(mutex_);
  return uploads_.size() == receipt_.written.size() * receipt_.blocks;
}

void Lot::upload() {
  const SaveStep request{{id_, 1}, 0, inputs_->pass().output.transaction};
  const Done<SaveStep::Reply> done = [this, self = shared_from_this()](const auto& saved) {
    if (is_over_) return;
    if (!saved.ok()) return end(saved.status());
    // Blocks that rest on their old contents, or are patches, are not the same wherever they run.
    receipt_.is_unfit = !saved->depends_on.empty() || pages_.size() != uploads_.size();
    for (auto& [blob, page] : pages_) {
      const std::shared_ptr<workspace::Upload> upload = page.sent_upload();
      const auto stored = upload ? upload->stored_as() : std::nullopt;
      if (stored && stored->checksum &&
          receipt_.checksums.size() < workspace::Layer::kMostChecksums)
        receipt_.checksums[stored->key.id.number] = *stored->checksum;
      inputs_->pages().add(blob, std::move(page));
    }
    end({});
  };
  save_step(service_.host(), service_.workspaces().open(id_)->workspace, request,
            service_.begin_transfer(request.after, done));
}

void Lot::call_off() { end(no_longer_here()); }

void Lot::end(Status status) {
  if (is_over_.exchange(true)) return;
  if (!status.ok()) receipt_.outcome = {.status = std::move(status)};
  if (!receipt_.outcome.status.ok() && !receipt_.outcome.suspect)
    receipt_.outcome.suspect = inputs_->failed_home();
  if (id_ != 0) service_.workspaces().close(id_, [](const auto&) {});
  std::exchange(done_, nullptr)(std::move(receipt_));
  make_way();
}

void Lot::make_way() {
  if (make_way_) service_.host().loop.post(std::exchange(make_way_, nullptr));
}

void Lot::note_all_started() {
  service_.host().loop.post([self = shared_from_this()] { self->make_way(); });
}

Result<Buffer> Lot::read(const BlockKey& key) {
  if (const std::lock_guard lock(mutex_); !loop().stencil && read_.insert(key).second)
    bytes_to_read_ -=
        static_cast<std::int64_t>(inputs_->snapshot().array(key.first)->shape.bytes());
  if (is_over_ || bytes_to_read_ < 0) return no_longer_here();
  return inputs_->read(key);
}

Buffer Lot::read_at_once(const BlockKey& key) { return inputs_->read_at_once(key); }

std::shared_ptr<workspace::Upload> Lot::upload_of(const BlockKey& key) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<workspace::Upload>& upload = uploads_[key];
  if (!upload) {
    upload = std::make_shared<workspace::Upload>(
        service_.host().cache.uploader(),
        inputs_->pass().output.blob_of(*inputs_->snapshot().array(key.first), key.second, try_));
  }
  return upload;
}

void Lot::keep(const BlockKey& key, workspace::Page page) {
  const std::lock_guard lock(mutex_);
  pages_.emplace_back(uploads_.at(key)->id(), std::move(page));
}

}  // namespace tarn::worker
