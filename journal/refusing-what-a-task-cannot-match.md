# Refusing what a task can't match

Two mechanisms tried to give a task what its program would have had, by running the graph again. Each fix to them met another wrong answer.

## Imports of the program's modules

A task ran the module's source, and was then given the program's values. That dropped a [decorator](bugs/task-drops-the-programs-decorator.md), and gave a chosen lambda
other globals. No comparison of a file with a live module can find all such changes. So the import is refused, and the module travels by value.
That path then had to take what only the import had managed: cached functions, locks, packages with no `__init__.py`, compiled modules within a package, and
[functions that share their module's globals](bugs/modules-functions-had-other-globals.md).

- numba imports a function's module as it compiles, and goes on without it. So an import by numba, or by a library of the plain list, is refused but fails no computation.
- To keep one copy of a module for all of a graph's functions was considered, and not built. Each unpickling would replace its globals, and a sentinel in another function's defaults would no longer be the module's.

## Generators that outlast a task

A bundle can't tell noise, which should differ between chunks, from a model's weights, which should not. Streams got the weights wrong, and no streams got the noise wrong.

| generator | now | why |
|---|---|---|
| made by a task, and still alive when its bundle ends | refused | the garbage collector finds it wherever it is kept. A search through modules missed caches' keys and `threading.local` |
| made by an import or an unpickling, and drawn from | refused | also if the program has imported that package. To send the program's state gave other weights if the program had already drawn them |
| the same, with no seed | refused | any seed would do for noise, but weights would still differ between chunks |
| the program's own, or in a result, and shared by bundles | a stream for each, if the bundle changes nothing else | a draw that is kept shows as a change in the bundle's pickled functions and arguments |

The last check also refuses a harmless counter or cache beside a shared generator. It does not see a draw that is kept in an installed package, or inside an object of xarray or pandas.

## The finer rules, as of 0.6.0

The outline and the terms are in [internals/python](../docs/internals/python.md).

### Interpreters

The program's Python modules that are not installed are pickled by value, and a task's import of one is refused. Compiled code can't travel.
So the program sends a digest of each library that it has loaded and that is not installed, and a bundle fails if it has loaded another file from that path.
The program also notes each installed module's size and time at its import, and a bundle fails if it uses one that has changed since.

Each bundle has its own copy of the program's generators of random numbers, and reports the first and last state of those that it has drawn from.
The graph fails unless each generator's draws form one chain, whose last state the original then takes. The same holds for a generator
in a value that passes between bundles. A graph that has no others first fails at such a draw, and runs again with reports.
When a fork's tasks have ended, it asks the garbage collector for all other live generators. It fails if it has made one, or drawn from one that an import made.
