name: plancheck
channels: [conda-forge]
dependencies: [python=3.12, highspy, power-grid-model, numpy, mypy]
