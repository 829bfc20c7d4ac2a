package httplimit_test

import (
	"slices"
	"testing"
	"testing/synctest"

	"fenmark.example/fenmark/internal/server/httplimit"
)

func TestBudgetLeavesRoomForOtherOwners(t *testing.T) {
	budget := httplimit.Budget{Limit: 64, Reserve: 2}
	acquireAll := func(owner string) (amount int) {
		for budget.TryAcquire(owner, 1) {
			amount++
		}
		return amount
	}
	var amounts []int
	for _, owner := range "abcdefgh" {
		amounts = append(amounts, acquireAll(string(owner)))
	}
	if expected := []int{32, 16, 8, 4, 2, 2, 2, 2}; !slices.Equal(amounts, expected) {
		t.Errorf("the owners hold %v, expected %v", amounts, expected)
	}
	budget.Release("a", 32)
	if amount := acquireAll("a"); amount != 14 {
		t.Errorf("after its release, an owner gets %d, expected 14, half of what is free", amount)
	}
}

func TestFairSemaphoreAlternatesBetweenOwners(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		semaphore, order := httplimit.NewFairSemaphore(1), ""
		for _, owner := range "aaaabb" {
			go func() {
				semaphore.Acquire(t.Context(), string(owner))
				order += string(owner)
			}()
			synctest.Wait()
		}
		for range 5 {
			semaphore.Release()
			synctest.Wait()
		}
		if order != "aababa" {
			t.Errorf("the slot went to %q, expected aababa", order)
		}
	})
}
