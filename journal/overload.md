# Overload

The target: at twice the highest rate, at least 80% of that rate still completes, memory stays bounded, and
no election is provoked.
