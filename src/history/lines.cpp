#include "history/lines.hpp"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

namespace tarn::history {
namespace {

std::string shares_of(const Split& split) {
  const float total = split.total();
  std::string text = fmt::format("thread_s={:.2f}", total);
  for (std::size_t use = 0; use < kUses && total > 0; ++use) {
    if (const float percent = 100 * split.seconds[use] / total; percent >= 0.05)
      text += fmt::format(" {}={:.1f}%", key_of(static_cast<Use>(use)), percent);
  }
  return text;
}

std::string keys_of(const CoreUse& cores) {
  return fmt::format("helper_cores={:.2f} node_cores={:.2f} other_cores={:.2f} stolen_cores={:.2f}",
                     cores.helpers, cores.node, cores.others, cores.stolen);
}

std::string line_of(std::string_view role, const Machine& machine) {
  std::string waits;
  if (machine.awaited_s > 0)
    waits =
        fmt::format(" waited_for={} waited_s={:.2f}", number(machine.awaited), machine.awaited_s);
  return fmt::format(
      "tarn:   {} node={} done={:.3f} busy={:.3f} work={:.2f} speed={:.2f} traffic={:.2f}{} "
      "awaited_s={:.2f} {} {}\n",
      role, number(machine.node), machine.done, machine.busy, machine.work, machine.speed,
      machine.traffic, waits, machine.awaited_by_others_s, shares_of(machine.split),
      keys_of(machine.cores));
}

}  // namespace

const char* key_of(Use use) {
  constexpr std::array<const char*, kUses> kKeys{
      "computing", "encoding", "core",    "blocked", "stopped",   "turn",   "disk",   "store",
      "peers",     "credit",   "records", "plan",    "uploading", "launch", "nothing"};
  return kKeys[static_cast<std::size_t>(use)];
}

std::string lines_of(const Span& span, double unix_start) {
  std::string text = fmt::format(
      "tarn: span={} unix={:.3f} began={:.3f} took={:.3f} machines={} half={:.3f} most={:.3f} "
      "last={:.3f} "
      "busy_half={:.3f} busy_most={:.3f} busy_last={:.3f} bytes_out={} bytes_in={} {}{}what={}\n",
      span.kind == Span::Kind::kSave ? "save" : "loop", unix_start + span.began, span.began,
      span.seconds, span.machines, span.done.half, span.done.most, span.done.last, span.busy.half,
      span.busy.most, span.busy.last, span.bytes_sent, span.bytes_fetched,
      span.is_replay ? "replay=1 " : "", span.has_failed ? "failed=1 " : "",
      absl::StrReplaceAll(span.what, {{" at ", "@"}, {", ", ","}, {" ", "_"}, {"\n", "_"}}));
  if (span.machines == 0) return text;
  text += fmt::format("tarn:   all {} {}\n", shares_of(span.split), keys_of(span.cores));
  for (const Machine& machine : span.last) text += line_of("last", machine);
  if (span.awaited) text += line_of("awaited", *span.awaited);
  return text;
}

std::string lines_of(const Setback& setback, double unix_start) {
  return fmt::format("tarn: unix={:.3f} at={:.3f} lost_s={:.3f} {}again={}{}{}\n",
                     unix_start + setback.at, setback.at, setback.lost_s,
                     setback.node ? fmt::format("node={} ", number(*setback.node)) : "",
                     setback.cause, setback.reason.empty() ? "" : " ", setback.reason);
}

}  // namespace tarn::history
