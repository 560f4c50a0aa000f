"""The program of each interpreter beside a worker. It runs one bundle of tasks after another.

Its text travels with the launch, and is loaded there under another name. So its files import
nothing of Tarn's but each other, by relative names.
"""

NAME, NAME_ON_NODES = "tarn._graphs.interpreter", "_tarn_interpreter"
# Each comes after those that it imports.
FILES = """packages libraries remaking copying pickling world constants channel confinement chance evidence leftovers
    first_code modules bundles warming serving""".split()
