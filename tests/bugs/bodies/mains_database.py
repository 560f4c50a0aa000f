"""A body that uses an SQLite database that main opened gets its rows, or fails its loop."""

import rig

program = rig.program(
    """
#include <sqlite3.h>
#include <cstdio>
#include <cstdlib>
#include <tarn/tarn.hpp>
sqlite3* db;
long number(const char* query) {
  sqlite3_stmt* statement = nullptr;
  sqlite3_prepare_v2(db, query, -1, &statement, nullptr);
  const long found = sqlite3_step(statement) == SQLITE_ROW ? sqlite3_column_int(statement, 0) : 0;
  if (sqlite3_finalize(statement) != SQLITE_OK) std::fprintf(stderr, "%s\\n", sqlite3_errmsg(db));
  return found;
}
int main() {
  tarn::forall(tarn::Domain(4), [](tarn::Index) {});
  for (int k = 0; k < 40; ++k) std::fopen("/dev/null", "r");  // A number that no worker has open.
  sqlite3_open("stations.db", &db);
  sqlite3_exec(db, "create table t(v); insert into t values (5); create table log(k)", 0, 0, 0);
  try {
    const long sum =
        tarn::reduce(tarn::Domain(4), tarn::sum, [](tarn::Index) { return number("select v from t"); });
    if (sum != 20) std::printf("the lookups sum to %ld, not 20; ", sum);
    tarn::forall(tarn::Domain(4), [](tarn::Index) { number("insert into log values (1)"); });
    if (const long rows = number("select count(*) from log"); rows != 4)
      std::printf("%ld of 4 rows were written; ", rows);
  } catch (const tarn::Error& error) { std::fprintf(stderr, "%s\\n", error.what()); }
}
""",
    "-lsqlite3",
)
done = rig.Cluster().run(program)
print(done.stderr)
if done.returncode:
    rig.undecided(f"{done.returncode} {done.stdout} {done.stderr[-300:]}")
rig.verdict(not done.stdout, done.stdout or "the loops give the plain answers, or fail")
