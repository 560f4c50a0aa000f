// What an operator and a user can see of running programs.
#include <fcntl.h>
#include <unistd.h>

#include <asio.hpp>
#include <cstdlib>

#include "sharing/two_users.hpp"
#include "support/scrape.hpp"

namespace tarn::testing {
namespace {

using asio::ip::tcp;
using ::testing::ContainsRegex;
using ::testing::HasSubstr;
using ::testing::Not;

template <class Matcher>
bool eventually_shows(const std::function<std::string()>& text, const Matcher& matcher) {
  return eventually([&] { return ::testing::Matcher<std::string>(matcher).Matches(text()); });
}

std::string free_port() {
  asio::io_context context;
  const tcp::acceptor acceptor(context, {asio::ip::address_v4::loopback(), 0});
  return std::to_string(acceptor.local_endpoint().port());
}

TEST_F(TwoUsers, TopShowsLoadHotBlocksAndSharesButNoPrivateNames) {
  Command command = tenant(ann, "poll", "a");
  command.environment["TARN_POLICY"] = "ship";
  const Process program(command);
  const auto top = [](const std::string& user) {
    return [user] { return tarn_as(user, {"top", "--interval", "0.2"}).out; };
  };
  EXPECT_TRUE(eventually_shows(
      top(ann), ::testing::AllOf(ContainsRegex("\n2 +[0-9]+% +[0-9]+% +2 "),
                                 ContainsRegex("tenant +ann +normal +[0-9]+% .* 0% +[1-9][0-9]*%"),
                                 ContainsRegex("[0-9]+ +[0-2] +0  a\n"))));
  EXPECT_TRUE(eventually_shows(top(bob), HasSubstr("(private or removed)")));
  EXPECT_THAT(top(bob)(), Not(HasSubstr("tenant.cpp")));
}

TEST_F(TwoUsers, MetricsEscapeAProgramsName) {
  const std::string port = free_port();
  cluster.kill(0);
  const Process node(cluster.command({built("tarn"), "node", "--id", "0", "--dir",
                                      cluster.node_folder(0), "--metrics", "127.0.0.1:" + port}));
  const auto metrics = [&] { return scrape(port); };
  ASSERT_TRUE(eventually_shows(metrics, ContainsRegex("\ntarn_replicas_leading [1-9]")));

  const Scratch scratch;
  Command command = tenant(ann, "poll", "a");
  command.arguments.front() = scratch.path() / "a\"b\\c\nd\xff";
  std::filesystem::create_symlink(built("tenant"), command.arguments.front());
  const Process program(command);
  EXPECT_TRUE(
      eventually_shows(metrics, HasSubstr(R"(tarn_worker_memory_bytes{name="a\"b\\c d%FF",)")));
}

TEST(Metrics, AreServedOverIpv6AndOnNoSharedPort) {
  asio::io_context context;
  tcp::acceptor trial(context);
  std::error_code error;
  if (trial.open(tcp::v6(), error) || trial.bind({asio::ip::address_v6::loopback(), 0}, error))
    GTEST_SKIP() << "this machine has no IPv6";
  const std::string port = std::to_string(trial.local_endpoint().port());
  trial.close();
  const LocalCluster cluster;
  for (const int id : {0, 1, 2}) cluster.kill(id);
  const auto node = [&](int id, const std::string& address) {
    return cluster.command({built("tarn"), "node", "--id", std::to_string(id), "--dir",
                            cluster.node_folder(id), "--metrics", address});
  };
  const Process first(node(0, "[::1]:" + port));
  EXPECT_TRUE(eventually_shows([&] { return scrape(port, "::1"); }, HasSubstr("\ntarn_serving")));
  EXPECT_THAT(run(node(1, "[::1]:" + port)), fails_saying("cannot serve metrics"));
  EXPECT_THAT(run(node(2, "[::1]")), fails_saying("cannot serve metrics"));
  EXPECT_THAT(run(node(1, port)), fails_saying("HOST:PORT"));
}

TEST_F(TwoUsers, ALongLoopShowsProgressOnlyOnATerminal) {
  const int terminal = ::posix_openpt(O_RDWR | O_NOCTTY | O_NONBLOCK | O_CLOEXEC);
  ASSERT_EQ(::unlockpt(terminal), 0);
  const Process redirected(tenant(ann, "hang", "a"));
  Command command = tenant(ann, "hang", "a");
  command.arguments.insert(command.arguments.begin(),
                           {"sh", "-c", R"(exec "$@" 2>"$0")", ::ptsname(terminal)});
  const Process program(command);
  std::string shown;
  const auto read_more = [&] {
    for (char letter = 0; ::read(terminal, &letter, 1) == 1;) shown += letter;
    return shown;
  };
  EXPECT_TRUE(eventually_shows(read_more, ContainsRegex("tarn: [0-9]+%, [0-9]+ s, .*forall")))
      << shown;
  EXPECT_EQ(redirected.err(), "");
  ::close(terminal);
}

TEST(VersionTest, AProgramBuiltWithAnotherIsRefused) {
  EXPECT_THAT(run({{built("tenant-of-another-version"), "list", ""}}),
              fails_saying("was built with Tarn 0.0.1, but the library"));
}

}  // namespace
}  // namespace tarn::testing
