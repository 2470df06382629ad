.PHONY: demo test lint

demo:
	cargo build --release --locked -p ledgerline-cli
	target/release/ledgerline demo

test:
	cargo test --workspace --locked

lint:
	cargo fmt --all --check
	cargo clippy --workspace --all-targets --locked -- -D warnings
