// A run as one page: a timeline of its loops, saves and slow machines, and each one's figures.
#include <absl/strings/str_replace.h>

#include <cmath>

#include "history/explanation.hpp"

namespace tarn::history {
namespace {

constexpr std::array<const char*, kUses> kColours{
    "#2b7bba", "#7fb8de", "#d9480f", "#f1a27a", "#7a1414", "#9c6ade", "#b8860b", "#e6c65c",
    "#2f9e44", "#8ccf98", "#0b7285", "#7fcbd6", "#c2559b", "#868e96", "#dee2e6"};

constexpr std::string_view kHead = R"(<!doctype html><html lang="en"><meta charset="utf-8">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<meta name="viewport" content="width=device-width"><style>
body{font:15px/1.5 system-ui,sans-serif;color:#212529;max-width:76em;margin:2em auto;padding:0 1em}
h2{font-size:1.15em;margin-top:1.8em}pre{overflow-x:auto;font-size:13px}p{white-space:pre-line}
.row{display:flex;margin:3px 0}.row>b{width:7em;flex:none;font-weight:400;align-self:center}
.lane{position:relative;flex:1;height:46px;background:#f8f9fa}.thin{height:22px}
.lane>*{position:absolute;top:0;bottom:0;box-sizing:border-box;overflow:hidden;white-space:nowrap}
.lane>a{display:flex;flex-direction:column;min-width:2px;border-right:1px solid #fff}
.lane>a:hover,tr:target{outline:2px solid #000;z-index:1}.lost{opacity:.45;background:#e03131}
.lane>em{background:#c92a2a;color:#fff;font:13px/22px system-ui;min-width:3px;text-indent:4px}
.lane small{position:absolute;background:#fffc;color:#000;font-size:11px;padding:0 2px}
.axis{background:none}.axis>span{border-left:1px solid #adb5bd;padding-left:3px;font-size:12px}
.bar{display:flex;width:14em;height:14px}.key{display:inline-block;margin-right:1em;font-size:13px}
.key i{display:inline-block;width:10px;height:10px;margin-right:4px}
table{border-collapse:collapse;font-size:13px;width:100%}th{text-align:left}
td,th{padding:3px 8px;border-bottom:1px solid #e9ecef;vertical-align:top}
td:first-child{overflow-wrap:anywhere}
</style>)";

std::string escaped(std::string_view text) {
  return absl::StrReplaceAll(
      std::string(text),
      {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

std::string stripes_of(const Split& split) {
  std::string html;
  for (std::size_t use = 0; use < kUses; ++use) {
    if (const float share = 100 * split.seconds[use] / split.total(); share >= 0.5)
      html += fmt::format(R"(<i style="flex:{:.1f};background:{}"></i>)", share, kColours[use]);
  }
  return html;
}

std::string title_of(const Span& span) {
  return escaped((span.kind == Span::Kind::kSave ? "save " : "") + short_name(span.what) +
                 (span.has_failed  ? " (failed)"
                  : span.is_replay ? " (replay)"
                                   : ""));
}

class Timeline {
 public:
  explicit Timeline(double seconds)
      : seconds_(std::isfinite(seconds) ? std::max(seconds, 1e-3) : 1) {}

  std::string of(const Run& run) const {
    std::string html = row("Loops", "", spans(run, Span::Kind::kLoop)) +
                       row("Saves", "", spans(run, Span::Kind::kSave));
    std::string setbacks;
    for (const Setback& setback : run.setbacks)
      setbacks += mark(setback.at - setback.lost_s, setback.at, setback.cause, setback.reason);
    if (!setbacks.empty()) html += row("Setbacks", "thin", setbacks);
    for (const Suspect& suspect : run.suspects) {
      html += row(fmt::format("Node {}", number(suspect.node)), "thin",
                  mark(suspect.first, suspect.last, words_for(suspect.trouble), suspect.machine));
    }
    const double unit = std::pow(10, std::floor(std::log10(seconds_ / 1.5)));
    const double step = unit * (seconds_ / unit > 10 ? 2 : seconds_ / unit < 4 ? 0.5 : 1);
    std::string ticks;
    for (int k = 0; k * step < 0.96 * seconds_; ++k)
      ticks += fmt::format("<span {}>{:g} s</span>", place(k * step, (k + 1) * step), k * step);
    return html + row("", "thin axis", ticks);
  }

 private:
  static std::string row(std::string_view name, std::string_view kind, const std::string& html) {
    return fmt::format(R"(<div class="row"><b>{}</b><div class="lane {}">{}</div></div>)", name,
                       kind, html);
  }

  std::string place(double from, double to) const {
    return fmt::format(R"(style="left:{:.3f}%;width:{:.3f}%")", 100 * from / seconds_,
                       100 * (std::min(to, seconds_) - from) / seconds_);
  }

  std::string mark(double from, double to, std::string_view text, std::string_view more) const {
    return fmt::format(R"(<em {0} title="{1}: {2}">{1}</em>)", place(from, to),
                       escaped(printable(text)), escaped(printable(more)));
  }

  std::string spans(const Run& run, Span::Kind kind) const {
    std::string html;
    for (std::size_t k = 0; k < run.spans.size(); ++k) {
      const Span& span = run.spans[k];
      if (span.kind != kind) continue;
      html +=
          fmt::format(R"(<a href="#s{}" class="{}" {} title="{}&#10;{:.2f} s: {}">)"
                      R"(<small>{}</small>{}</a>)",
                      k, span.has_failed || span.is_replay ? "lost" : "",
                      place(span.began, span.began + span.seconds), title_of(span), span.seconds,
                      escaped(words_for(span.split)), title_of(span), stripes_of(span.split));
    }
    return html;
  }

  const double seconds_;
};

std::string table_of_spans(const Run& run) {
  std::string html =
      "<table><tr><th>What<th>Began<th>Took<th>Half done<th>90%<th>Last<th>Threads' time, up to "
      "90%<th>The last machines: work and speed beside the median one, and their time";
  for (std::size_t k = 0; k < run.spans.size(); ++k) {
    const Span& span = run.spans[k];
    html +=
        fmt::format(R"(<tr id="s{}"><td>{}<td>{:.2f}<td>{:.2f}<td>{:.2f}<td>{:.2f}<td>{:.2f}<td>)"
                    R"(<div class="bar">{}</div>{}<td>)",
                    k, title_of(span), span.began, span.seconds, span.busy.half, span.busy.most,
                    span.busy.last, stripes_of(span.split), escaped(words_for(span.split)));
    for (const Machine& machine : span.last) {
      html += fmt::format("<b>Node {}</b>, {:.2f} s, work {:.2f}, speed {:.2f}: {}",
                          number(machine.node), machine.busy, machine.work, machine.speed,
                          escaped(words_for(machine.split)));
      if (machine.awaited_s > machine.done / 10)
        html += fmt::format("; waited for node {}", number(machine.awaited));
      html += "<br>";
    }
  }
  return html + "</table>";
}

}  // namespace

std::string page_of(const Explained& one, const Explained* good) {
  const Run& run = one.run;
  const Timeline timeline(std::max(run.summary.seconds, good ? good->run.summary.seconds : 0));
  std::string html(kHead);
  html += fmt::format("<title>{0}, {1}</title><h1>{0}, {1}</h1><p>{2}</p><h2>Timeline</h2>{3}",
                      escaped(printable(run.summary.program)), local_time(run.summary.began_unix),
                      escaped(overview_of(one, good)), timeline.of(run));
  if (good != nullptr) html += "<h2>The run that it is compared with</h2>" + timeline.of(good->run);
  for (std::size_t use = 0; use < kUses; ++use) {
    html += fmt::format(R"(<span class="key"><i style="background:{}"></i>{}</span>)",
                        kColours[use], words_for(static_cast<Use>(use)));
  }
  return html + "<h2>By source line</h2><pre>" +
         escaped(table_of_sites(run, good != nullptr ? &good->run : nullptr)) +
         "</pre><h2>The longest loops and saves, in seconds</h2>" + table_of_spans(run) +
         "</html>\n";
}

}  // namespace tarn::history
