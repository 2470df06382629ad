TARGET := $(or $(CARGO_TARGET_DIR),target)
SEED ?= 1

.PHONY: demo test lint release check

demo:
	cargo build --release --locked -p ledgerline-cli
	target/release/ledgerline demo

test:
	cargo test --workspace --locked
	checks/python -m pytest checks --quiet --binary=$(TARGET)/debug/ledgerline

lint:
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings

# The long form of checks/: see docs/promises.md. `make -j8 check` runs its parts side by side.
check:
	@$(MAKE) --keep-going --output-sync --no-print-directory $(addprefix check-,$(CHECKS))

CHECKS := answers-4 answers-13 soak-4 soak-13 epochs-4 epochs-13 rot-council liars-1 liars-2 full-disks
answers-4 := answers --questions 600
answers-13 := answers --questions 150 --committee 13
soak-4 := soak --rounds 3
soak-13 := soak --rounds 1 --committee 13
epochs-4 := soak --rounds 2 --epoch 20s
epochs-13 := soak --rounds 1 --epoch 60s --committee 13
rot-council := soak --rounds 3 --faults rot-council
# In two halves, since a node is named only once and ten nodes would run out.
liars-1 := soak --rounds 1 --faults $(addprefix corrupt-,wrong-product wrong-transfer two-faced false-accuser \
	forgetful staller mute babbler grudging garbler stale-gateway)
liars-2 := soak --rounds 1 --faults $(addprefix corrupt-,wrong-proof wrong-opening bad-parcel \
	braggart dawdler tyrant loaded-dice withholder forger false-home twin)
# This one mounts small disks, so it needs root.
full-disks := soak --rounds 2 --faults fill-t-disks fill-too-many-disks

check-%: release
	checks/python -m checker $($*) --seed $(SEED) --binary $(TARGET)/release/ledgerline

release:
	cargo build --release --locked -p ledgerline-cli -p ledgerline-lab
	checks/python --version
