// Random choices that a seed repeats.

export class Dice {
  constructor(private state: number) {}

  below(bound: number): number {
    this.state = (Math.imul(this.state, 1664525) + 1013904223) >>> 0;
    return Math.floor((this.state / 2 ** 32) * bound);
  }

  chance = (probability: number) => this.below(1000) < probability * 1000;

  pick<T>(items: readonly T[]): T {
    return items[this.below(items.length)];
  }
}
