# Targets that 0.7.0 misses
