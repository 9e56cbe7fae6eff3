# Leaving a source that limps
