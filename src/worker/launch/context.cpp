#include "worker/launch/context.hpp"

namespace tarn::worker {
namespace {

constexpr std::size_t kMostWorkingBytes = std::size_t{1} << 32;

}  // namespace

LaunchContext::LaunchContext(Host& host, std::shared_ptr<workspace::Workspace> workspace,
                             StartLaunch message, const detail::Kernel* kernel)
    : host_(host), workspace_(std::move(workspace)), message_(std::move(message)), kernel_(kernel) {
  const auto* loop = std::get_if<LaunchedLoop>(&message_.kind);
  if (loop == nullptr) return;
  if (loop->lone_runner) lone_ = placement::HomeTable{.main = {*loop->lone_runner}};
  if (const workspace::LotSpace* lot = workspace_->lot()) lone_ = lot->starts();
  state_ = host.states.load(*kernel_, message_.job.packed);
}

std::uint32_t LaunchContext::choose_threads() const {
  if (is_serial()) return 1;
  const bool uses_disk = pager_.is_paging() ||
                         std::ranges::any_of(workspace_->spec().arrays, [this](const auto& open) {
                           return is_on_disk(open.slot);
                         });
  return uses_disk ? pager_.affordable_threads() : host_.threads;
}

std::size_t LaunchContext::working_bytes() const {
  return std::min(share() / 4 / threads_, kMostWorkingBytes);
}

bool LaunchContext::is_on_disk(Slot slot) const {
  const workspace::OpenArray& open = array(slot);
  std::uint64_t homes = open.spec.layout.owners();
  if (workspace_->lot() == nullptr) homes = std::min<std::uint64_t>(homes, message_.nodes.size());
  return open.layout.block_count() * open.shape.bytes() / std::max<std::uint64_t>(homes, 1) >
         pager_.allowance() / 2;
}

}  // namespace tarn::worker
